# The documented return from T.38 aborted every relay, also after a restart

**Found by** an independent tester of the clients.

**Symptom.** An ng call switched to T.38, and the `PATCH` "Return to audio" followed. All relays aborted, and again whenever they loaded their journals.

**Cause.** The fax legs kept their codecs but not their ptime. The `PATCH` set a default ptime only for a leg without a codec, and the validator accepted 0. The only check was an invariant of the data plane, which runs after replication.

**Fix.** Fax legs keep their ptime, a `PATCH` gives the default to any leg without one, and `validate_call` requires a codec and a ptime for each plain leg.
A relay that still meets such a rule mutes that call and emits `call_failed`. So a group that is in this crash loop recovers by an upgrade.

The same review found two more. A `PATCH` that made the legs opaque left their plain candidates, so that media could swap in a pair of two kinds; such candidates are now removed. And every `PATCH` of an opaque leg without a codec reset its `ptime_ms` and `dtmf_payload_type`.

**Cost.** None.

**Tests.** `OpaqueStream.PatchReturnsAFaxCallToItsAudioFormats`, `CallJson.PlainLegRequiresACodecAndAPtime`, `CallJson.PatchToOpaqueLegsRemovesPlainCandidates`, `CallJson.PatchKeepsThePtimeOfAnOpaqueLeg`.
`ReplicatedTable.JournalWithALegWithoutPtimeMutesOnlyThatCall` loads the journal that an aborting relay of release 0.3.0 left.
