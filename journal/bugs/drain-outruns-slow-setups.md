# A drain lost audio of recorded and transcoded calls

**Found by** an independent test of the operator's tools.

**Symptom.** A drain of 313 to 471 recorded calls cost a stream 9 to 25 packets, instead of at most one. Transcoded calls and an agent's SIGTERM were affected too.

**Cause.** A drain moved about 10,000 calls per second. Such a call cannot take a prepared one, so it waited without audio in the target's queue of ng commands.

**Fix.** At most 4 such calls are in transit. A call stops counting after 100 ms, so that a silent target cannot stop the drain. In the same four drains, on a host with
much steal time, 35 of 36 prompt streams and all other measured streams lost at most one packet; one lost three.

**Cost.** These calls move at the rate at which the targets accept them, and at 40 per second if none answers. A leaving engine re-pins what is left after `leave_timeout_s` as after a failure.

**Test.** `DrainWindowTest`.
