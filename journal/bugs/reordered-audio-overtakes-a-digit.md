# After a takeover, a digit started behind the previous audio

**Found by** seed 961 of the simulation with `--basic-faults --http-only`.

**Cause.** The new active's first packet of the stream belonged to a digit, and it kept the timestamp that its predecessor may have used. An earlier audio packet
arrived during that commit. It got a new anchor above the inherited position, and so left first, with a timestamp 160 ms ahead of the digit's.

**Fix.** Such audio is dropped as late, as it already was once the digit had been sent. Moving the digit instead could double it.

**Cost.** That one reordered packet.

**Test.** `Event.ReorderedAudioDoesNotOvertakeTheFirstDigitAfterATakeover`.
