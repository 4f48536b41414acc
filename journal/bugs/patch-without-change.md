# A PATCH without a change altered the call

**Found by** an independent test of the HTTP API.

**Symptom.** Naming a leg's present codec reset its payload type. A call's first `PATCH` raised the version even if it changed nothing.

**Cause.** `read_leg` replaced the codec whenever the field was present. The handler skipped an unchanged description only if the request looked like a retry.

**Fix.** Only another codec resets the payload type and format parameters, and an unchanged description is never written. It has no cost.

**Test.** `Operations.PatchWithoutAChangeKeepsTheVersionAndThePayloadType`.
