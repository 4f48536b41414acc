# `start recording` during an offer of optional SRTP ended the call

**Found by** an independent tester of the clients.

**Symptom.** An offer had `a=crypto`, and `start recording` got `ok` while the call rang. The 200 had `a=crypto` too, so it was refused, and the proxy sent BYE.

**Cause.** The validator saw only the legs, which are plain until the answer. `block DTMF`, a `PATCH` and a pending re-offer had the same gap.

**Fix.** The call records whether an open offer lets its answer choose opaque audio. Until then, a command or `PATCH` that starts a service which needs the payload gets an error.

**Cost.** Early media of such an offer cannot be recorded by a later command, even if it is plain, because another fork may still choose SRTP. `SDES=off` avoids that.

**Test.** `OpaqueStream.ServiceCannotStartWhileAnAnswerMayChooseSrtp`.
