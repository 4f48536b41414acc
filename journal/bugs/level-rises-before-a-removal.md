# Removing voters of the previous release raised the feature level while they still voted

**Found by** an independent tester of the operator's tools, on the first build with feature level 2.

**Symptom.** An upgraded relay's two witnesses of release 0.3.0 were replaced by new hosts. All calls were silent for good. With more voters, the removed hosts took over.

**Cause.** `compute_feature_level` counted only the configured voters. At the reload, the active proposed level 2 to a majority that could not decode it, and then refused that majority's replies. Release 0.3.0 was safe only because level 0 allows no change of the voters.

**Fix.** A removed voter counts while a view names it and it answers. A silent one does not, because at level 0 nothing else could remove it.

**Test.** `FeatureLevel.RisesOnlyAfterTheRemovedVotersOfALowerLevelHaveLeft`.
