# Refused requests left legs or used a rate, and two retransmissions got another reply

**Found by** independent testers of fleets, of the system's limits and of the media commands.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A refused update that added a stream left two legs with their ports | A rule could not lose legs | From feature level 2 on, the undo record has the previous count, and the revert frees the rest | `RefusedUpdateTest.LegsOfARefusedStreamAreRemoved` |
| A setup that the engines refused used `max_setups_per_s` | The rate was taken before their decision | The revert returns it | `RefusedUpdateTest.RefusedSetupUsesNoneOfTheRateOfItsSbc` |
| Beyond 3,072 commands, the retransmission of a completed offer was refused | The refusal preceded the read | Each thread remembers its last 65,536 accepted offers, and reads the call for those | `FullFrontEnd.DoesNotRefuseTheRetransmissionOfACompletedOffer` |
| A retransmitted `stop media` got position 0 and a warning | The reply was computed from the call after the stop | The call stores the fingerprint and position of its latest stop | `RenegotiationTest.RetransmittedStopMediaGetsTheSameReply` |

**Cost.** Up to 1.7 MiB per ng thread.

**What remains.** A relay that has just taken over does not know its predecessor's offers. It refuses their retransmissions if it has 3,072 commands in progress on that thread at that moment.
