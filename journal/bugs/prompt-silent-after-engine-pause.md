# A prompt stays silent after rtpengine was paused

**Found by.** An independent test that stopped every rtpengine for 7 s, so that no call could move.

**Symptom.** Echoes and bridges resumed. Prompts did not, and their calls showed no error.

**Cause.** rtpengine abandons a socket with 250 queued packets. The agent withheld the relay's packets from a hung
engine, but not those that it generates for a prompt.

**Fix.** The check is in `Session::handle_relay_packet`, which both pass. The prompt's position advances meanwhile.

**Tests.** `RtpengineTest.ResumesAPromptAfterALongPauseOfTheEngine`.
