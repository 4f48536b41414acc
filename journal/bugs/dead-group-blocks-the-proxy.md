# With one group down, Kamailio connected no call on any group

**Found by** an independent tester of fleets. At 50 calls/s, no call connected from 14 to 34 s after one of two groups had stopped. A review of the module's source found
the second cause, in Kamailio 6.

**Cause.** A timeout stored its command's start time, which was already 2 s old, so each timeout admitted a further probe at once. The module pings a disabled node under a lock,
one at a time, so the probes accumulated until all 16 workers waited. Kamailio 6 also pings every node each minute while it holds the lock of all sets.

**Fix.** The table holds the time before which the group gets no command. A probe sets it beyond its own longest duration, and to 2 s ahead when it ends, so at most one worker waits.
`ping_interval` is 0 from Kamailio 6 on. Of 581 calls in the last 12 s of a run, 3 were late: the probes themselves.

**A wrong step.** Selecting the call's set for every request, for the [media commands](media-command-goes-to-group-0.md), made 106 of 593 calls late again. `set_rtpengine_set()` takes the same lock
as the ping. It is now skipped for a silent group.

**Test.** `test_one_worker_at_a_time_waits_for_a_group_that_stays_down`. The periodic ping was checked by hand with Debian 13's Kamailio 6.0, which the tests do not install.
