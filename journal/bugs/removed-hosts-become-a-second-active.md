# Hosts that were removed after a recovery returned as a second active

**Found by** an independent tester of the operator's tools.

**Symptom.** A site with the active and both witnesses was lost. The operator ran `ctl recover`, and removed those hosts. When they were switched on again, they formed the old majority. The two actives outbid each other about 200 times per second, new calls lost 68% to 80% of their packets, and a deleted call returned.

**Cause.** The remaining relays dropped the removed relay's heartbeats without a reply, so it never saw the newer generation. And every relay answered a higher epoch from the media network with a still higher one.

**Fix.** A relay answers an unknown relay of its group with a refusal that shows its vote. The removed relay stores that vote, so the removal outlasts a restart. And a relay goes above an epoch that only the network has shown only while every relay among its voters answers. [serving-majority.md](../serving-majority.md) has the options.

**Wrong guess.** The first version kept the removed relay without a view. It stayed out, but reported epoch 0 and could not redirect requests.

**Cost.** If an engine knows a higher epoch than the voters, as after the loss of all disks, and a relay is down when that engine connects, the group waits for the relay or for `ctl recover`.

**Limit.** Returning hosts that no relay of the recovered group answers elect an active, which runs until its first probe reply or announcement with the higher epoch. Until then, their situation equals that of a majority whose other relays are down.

**Tests.** `RemovedHostTest`, `GroupTest.OperatorContinuesAboveAnUnknownEpochWithoutASilentRelay`.
