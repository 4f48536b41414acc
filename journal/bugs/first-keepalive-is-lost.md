# A relay of the lab joined the segment 200 ms late

**Found by** the system tests: `test_starved_control_thread_keeps_its_role_and_refuses_nothing` failed once, because the log had a handover. It preceded the fault. The first active had no media for 200 ms after its start, and rightly handed over.

**Cause.** The segment had not received the first keepalive of that relay's queue, and the next one follows after 200 ms. Four other queues attached in the same millisecond. Each gets a socket that shares the listener's endpoint, and between its `bind`
and its `connect` the kernel gives it every unknown sender's datagram, which the segment then discards. I did not capture that datagram, but found no other way to lose it.

**Fix.** After the listener, the segment reads each new socket in the same way.

**What failed.** A `SO_REUSEPORT` program that always selects the listener. Once the group has a connected socket, Linux 7.3 gave all 16 datagrams of a test to the newest unconnected one anyway.

**Test.** `SegmentTest.QueuesThatAttachTogetherNeedOnlyOneDatagramEach`.
