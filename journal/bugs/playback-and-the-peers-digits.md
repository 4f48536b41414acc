# Playbacks and played digits were interleaved with the peer's packets

**Found by** two independent testers: of media, and of the record of clients' requests.

| Symptom | Cause | Fix |
|---|---|---|
| A party held 7 while 1 and 2 were played to its peer, which heard 7, 1, 2, 7 | The rest of the 7 passed after the played digits, and the relay remembers only two | Once a packet of a digit is replaced after an earlier one has passed, the rest is dropped. That covers tones too |
| Timestamps stepped back by up to 307 ms whenever the peer pressed a key during a playback | The file went on between the digit's packets, which all have the timestamp of its start | The file is silent until the third end packet, or for 80 ms after the latest packet. Later end packets are dropped |
| A played digit had one packet of old audio in its middle, if the ptimes differed | The converter's timer sent its incomplete packet 130 ms later | That packet leaves before the digit or playback starts |
| A digit in `red` was lost during a playback. This was found by reading | Only the outer payload type was read | The primary block decides |

Resuming the file at the first end packet would have been simpler, but drops the two copies that protect the end against loss.

**Cost.** The listener misses the part of the file that falls into a digit. A digit that played ones interrupt has no end packet.

**Tests.** In `PlaybackTest`: `*ThatPlayedDigitsInterruptIsHeardOnce`, `FileIsSilentUntilTheLastEndPacketOfThePeersDigit`, `IncompletePacketOfThePeerLeavesBeforeAPlayedDigit`, `DigitInRedundantAudioPassesAPlayback`.
`ReplacesThePeersAudioButNotItsDigitsAndLeavesNoGapInItsNumbers` counted the four packets of the file within its digit, and now counts none.
