# The documented hold music did not stop

**Found by** an independent tester of the clients.

**Symptom.** The peer heard the music instead of the holder for the rest of the call, if the hold was rejected, or ended with an UPDATE or an INVITE without SDP. One-way video started it too.

**Cause.** The example acted on a request, before its outcome, and on `a=sendonly` in any `m=` line.

**Fix.** The script acts on the 2xx, and on the ACK that answers a late offer, by the direction of the audio stream. The options travel in the signed `Via`, so a restart of the proxy between the two messages loses nothing.
Only a message's first copy counts, or a late 200 of the hold would start the music again.

**Cost.** The music starts with the 2xx, one round trip later. The earlier lines still work as they did, so they must be replaced.

**Tests.** `test_call_that_is_not_on_hold_has_no_hold_music` and `test_hold_in_an_ack_plays_music_to_the_other_party`.
