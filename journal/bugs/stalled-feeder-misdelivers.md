# Overloaded XDP labs delivered packets to the wrong call

**Found by** the measurements of release 0.3.0: 1 and 3 packets in three overloaded runs of `direct_full_rate`, and 212 at the wrong engine in one of three of `pocatel_full_rate`.

**Cause.** It was the lab. A feeder thread stands in for a NIC, but unlike a NIC it needs a CPU to transmit. One that waited for a core kept the frames that the relay had already sent, for any length of time.
Meanwhile the call ended, the relay's drain passed, with its probes on another feeder thread, and the SBC gave the port to a new call. The segment drops a frame after 60 ms for this reason, but it counted from the feeder's late delivery.

To show it without an overload, I stopped one feeder thread at a time for 300 ms with `ptrace`, about 15 times per run, under 9,000 direct calls and 3,000 setups/s:

| Lab and relay | Misdelivered packets |
|---|---|
| Release 0.3.0 | 2,553 |
| This release, before the fix | 5,152 |
| After it | 0 |

That makes the feeder a sufficient cause. The original runs left no record from which to prove that it was the only one, and the packets at the wrong engine were not reproduced. No overloaded run since has had either kind.

**Fix.** A feeder drops what it has held for over 35 ms.

**A second fault, found by reading.** The feeder's program and its thread shared a batch without a lock, on the assumption that both run on one CPU. If ksoftirqd finished a poll after the thread had moved, both could write one entry.
The lab's senders use no UDP checksum, so the relay would have forwarded such a torn frame. The batch now has a try-lock.

**Tests.** `QueueLinkTest`.
