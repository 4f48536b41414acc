# A starting relay stalled the real-time threads of other nodes

**Found by** an independent check of clients' records, as a stall of 100 to 230 ms in one start of four.

**Cause.** The kernel clears the 48 MiB map of legs without a preemption point. In a virtual machine whose free pages are not backed, that takes about 180 ms. A real-time
thread that last ran on that CPU is woken there, since it expects to preempt. So a witness, or another relay on the machine, was late by more than a lease.

**Fix.** A thread with the same real-time priority creates the map, so the scheduler wakes the others elsewhere. Of 16 creations on four CPUs with six probe threads, 13 delayed one by
over 30 ms at normal priority, and none by over 2 ms at real-time priority. Threads that are pinned to that CPU still wait.

**Failed attempt.** Touching as much memory in user space first did not help, because the kernel took other pages for the map.

**No test.** The stall needs a hypervisor that backs pages lazily. It may explain rare losses in `test_differential.py`, which restarts a relay; that is not shown.
