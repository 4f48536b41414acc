# The transcoder tests failed after a slow call setup

**Found by** repeating `agent_test` on a busy machine: six failures in four runs, such as "received 5 of 8 packets".

**Cause.** The tests' helper required that every packet sent during the setup arrives. rtpengine starts a stream at the first packet that one of its threads hands to the
sequencer, and discards earlier ones. A pause of rtpengine during the setup reproduces the loss.

**Fix.** If the backlog does not arrive, the helper sends eight more packets, which must meet the same bound. At first the timeout was simply no failure, which a review found less strict.
Another helper now waits until rtpengine has closed a recording, not for 200 ms.
