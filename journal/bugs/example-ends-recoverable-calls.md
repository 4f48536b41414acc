# The example proxy ended calls that a re-INVITE would have restored

**Replaced.** The script that this file describes has given way to [a stateless one](../stateless-proxy.md).

**Found by** an independent test of the example proxy.

**Symptom.** The proxy sent BYE after a T.38 offer in a re-INVITE's 200, and after an ACK with `c=IN IP4 rtp.invalid`.

**Cause.** It ends a call whenever the relay refuses the SDP of a 2xx or an ACK.

**Fix.** It only declines a T.38 re-offer and its answer. The relay reads a name in `.invalid` as `0.0.0.0`.

**Failed attempt.** At first every ACK with only T.38 was spared. An independent test found that this kept a call whose first answer had no audio
(`test_first_answer_with_only_fax_in_an_ack`).

**Test.** `Dialog.NameInTheInvalidDomainIsTheUnspecifiedAddress`, and `test_declined_fax_offer_in_a_final_response_keeps_the_call`.
