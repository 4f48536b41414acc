# A drain or a move cut, lost or doubled a digit

**Found by** independent testers of media and of the record of clients' requests, and by seed 163 of the simulation's `switchover` episode in release 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| A plain drain dropped the rest of nearly every digit in progress, if the engine had split the sender's packets | The old engine's sequence numbers led the sender's, and a lead of under 100 counted as lateness | The first packet under a new pin continues a digit if its duration or end bit does |
| A move just after a switchover, or a re-pin with a takeover, dropped the rest of a digit | Its timestamp came only from the current anchor, which the new pin had ended | The ended anchor gives it, if the source continues and the result fits the digit's duration. With interleaved audio, the replaced anchor does |
| 7 of 1,800 moves lost all three end packets of a digit | They were on their way in one burst, under the old pin | An end packet under the anchor's pin is accepted for 150 ms, if it has the key of the digit in progress and comes from an engine or this relay |
| Played digits doubled a key that the peer was holding, even after the [engine's fix](playback-and-the-peers-digits.md) | The call was direct again before the key's release, and the relay had only the two played digits in its memory | The rest of a digit that began before both remembered ones, from another source, is dropped |
| A takeover at the packet in which a duration wraps cut that digit | Its short duration looked like the start of a replay | A packet without a marker continues a committed digit that is over 1 s old |

Ordering by duration under one pin too was rejected: the late end of an earlier digit with the same key would end the current one, whose rest would then start a further digit.

**Remains.** If relay and engine both fail during a digit, and the new engine has another SSRC or clock, the rest is still dropped. Nothing then says whether the predecessor has sent the digit, or under which timestamp.

**Tests.** In `continuing_source_test.cpp`: `DigitIsWholeIfTheNextPinHasLowerSequenceNumbers`, `DigitIsWholeAcrossANewActiveAndANewPin`, `DigitThatTwoPlayedOnesHaveInterruptedIsHeardOnce`.
`DigitTest.MoveJustAfterASwitchoverDropsNoDigit`, `DirectCallTest.MoveOffAnEngineKeepsTheEndPacketsThatAreOnTheirWay`, and `LongDigitTest.WrappingDurationStartsNoDigitAcrossATakeover`, which has lost its exception and so replaces `TakeoverAtTheWrapAtWorstShortensTheDigit`.
