# The status promised to survive a host whose loss also stopped etcd

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the operator's tools.

**Symptom.** In the deployment guide's layouts, with one of three machines or both witness machines down, `survives.any_host` was true. The next host's crash silenced 40 of 40 streams.

**Cause.** The prediction assumed that etcd stays up, although each of those hosts has a member.

**Fix.** If an entry of `etcd.endpoints` is a voter's control address and any voter is unreachable, the prediction does without etcd. Counting the remaining endpoints is not enough,
because the guide lists only three of five members.

**Cost.** `any_host` can be false while only a voter's process is down and its etcd member runs. Endpoints that are host names are taken to be on other hosts.

**Test.** `QuorumStatus.LossOfAFurtherHostMayStopAStoreThatRunsBesideTheVoters`.
