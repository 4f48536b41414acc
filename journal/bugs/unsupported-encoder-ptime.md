# A ptime that rtpengine cannot encode

**Found by.** Independent tests of the ng protocol and of the agent.

**Symptom.** A call from PCMU to AMR with `a=ptime:10` aborted rtpengine 18 times in 8 s, as it moved from engine to
engine. G.722 at 60 ms and G.723.1 at 20 ms were silent in one direction.

**Cause.** The agent passed on the leg's ptime, which rtpengine uses as the encoder's frame size. It also re-encoded a
common codec only to change the ptime.

**Fix.** `select_encoder_ptime` takes the nearest size that the encoder supports. Only G.711 is repacketized. The
package adds `Restart=on-failure` to rtpengine's unit. The cost: two legs with the same compressed codec get each
other's packet size.

**Tests.** `TranscoderTest.EncodesEveryCodecWhateverPtimeItsLegRequests`, `CommonCodecPassesUnchangedWithUnequalPtimes`.
