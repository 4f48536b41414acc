# The simulation reported refusals that a fault explained

**Found by** seeds 336 and 337 of `chaotic_restart`: "no fault explains the refusal".

**Cause.** A preempted thread waits on the simulation's one stack, so it cannot resume before a thread that was preempted after it. An engine that was to
stop for 23 ms thus stopped for seconds, and a merge rightly lacked it. The check of refusals knew only the intended duration.

**Fix.** It counts a process as stopped for as long as one of its threads is really preempted.

**Test.** Those seeds.
