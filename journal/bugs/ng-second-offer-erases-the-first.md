# A rejected second offer erased the pending one

**Found by** an independent test of the example proxy. Release 0.1.0 has the bug too.

**Symptom.** A phone sent an UPDATE while its re-INVITE with a new port was open. The other side rejected the UPDATE and accepted the re-INVITE. The relay kept the
old port, so the call had no audio.

**Cause.** Each side has one offer, and a new one replaced it. The first offer's answer then counted as superseded.

**Fix.** A pending offer with a `via-branch` is suspended, and returns if the new one is rejected. Refusing the second offer
would break proxies that report no rejections.

**Failed attempt.** At first its own answer resumed it too. The property test showed that a stray answer then discards the newer offer.

**The same symptom in the example.** A provisional response that repeated a late offer made the proxy take the next PRACK's offer for an answer. Only the first such response counts now.

**Tests.** `Reoffer.RejectedSecondOfferKeepsTheFirstPending` and `test_offer_in_a_prack_after_a_repeated_late_offer`.
