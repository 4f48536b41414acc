# A rejected second offer erased the pending one

**Found by** an independent test of the example proxy. Release 0.1.0 has the bug too.

**Symptom.** A phone sent an UPDATE while its re-INVITE with a new port was open. The other side rejected the UPDATE and accepted the re-INVITE. The relay kept the
old port, so the call had no audio.

**Cause.** Each side has one offer, and a new one replaced it. The first offer's answer then counted as superseded.

**Fix.** A pending offer with a `via-branch` is suspended, and can still be answered or rejected. It returns if the new one is rejected. Refusing the second offer
would break proxies that report no rejections.

**Failed attempts.** At first its answer discarded the newer offer, which the property test showed. Then it ignored its own responses. An independent test showed that an accepted
offer was still lost in that order, and that a rejected one returned.

A later one showed that an answer in a 183 was still ignored. Such an answer applies now, and the offer stays suspended so that its rejection can undo it.

**The same symptom in the example.** A provisional response that repeated a late offer made the proxy take the next PRACK's offer for an answer. Only a response with a new SDP counts now.
Counting only the first response silenced a callee that changes its offer in a second one.

**Tests.** `Reoffer.RejectedSecondOfferKeepsTheFirstPending`, the `FirstOfferIs…` and `RejectedFirstOffer…` tests after it, and `test_prack_after_a_second_response_with_a_late_offer`.
