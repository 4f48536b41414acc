# The lab's bridge reordered frames after an impairment

**Found by** one failure of `test_impaired_links` on XDP, with packets out of order 0.4 s after an impairment.

**Cause.** An impaired link passes through a thread of the lab, and afterward returns to the kernel. If that thread stalls at that
moment, later frames overtake those in its queue, and the verdict blamed the relay. With a stall of 50 ms around the `nft` command,
four of four runs failed.

**Fix.** The thread records each frame that it has held for over 5 ms across such a return as reordered by the lab. The verdict excuses only
recorded frames. The same four runs pass.

**Rejected.** Checking the queue just before the return leaves the time that `nft` takes, 30 ms or more. Never returning a link would
limit the rest of the run to that thread's packet rate.

**Test.** `test_stall_of_the_bridge_while_a_link_returns_to_the_kernel_is_no_violation`.
