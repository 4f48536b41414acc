# New SIP messages were taken for late copies

**Found by** an independent test of the fixes to the ng protocol.

| Symptom | Cause | Fix |
|---|---|---|
| An INVITE that was retried after a 422 failed if a stale call held its port | Every `delete` left a tombstone for the whole Call-ID | Only a `delete` that finds no call does. The others name the call's first endpoint and their via-branch |
| It still failed if the first attempt's `delete` was sent twice | The second one found no call | That tombstone does not apply to an offer with another via-branch. Without via-branches, the retry is identical to an overtaken offer, which must not detach a newer call |
| A callee that kept its tag after a 302 had its late offer refused | The unanswered dialog had a tombstone | It gets none |
| A fork that repeated its SDP after another fork's announcement had no early media | It looked like a retransmission | It is connected if its port is free, and gets media once it sends |
| Without flags, a 200 that returned to the first 183's SDP gave silence | Its version was lower than the last | Versions count only after a re-offer |
| The example ended a call whose late offer was only in a 183 | `query` with `final` required an answer | It accepts the dialog, and the ACK answers |

**Cost.** Without flags, a 1xx that is delayed until after a 2xx with other SDP takes effect, unless another call holds its port.

**Tests.** `LateMessage.*Retry*`, `LateMessage.DeleteOfAnUnknownCall*`, `LateMessage.ProvisionalResponseWithUnchangedSdpConnectsItsForkUnconfirmed`,
`LateMessage.AnswerWithoutFlagsMayReturnToTheFirstSdpOfItsInvite`, `Dialog.FinalQueryAcceptsALateOfferThatTheAckAnswers`.

**Replaced.** One tombstone per Call-ID makes the offer wait, and [media decides](../endpoint-candidates.md).
