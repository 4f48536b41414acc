# The lab's bridge reordered frames after an impairment

**Found by** one failure of `test_impaired_links` on XDP, with packets out of order 0.4 s after an impairment.

**Cause.** An impaired link passes through a thread of the lab, and afterward returns to the kernel. If that thread stalls at that
moment, later frames overtake those in its queue, and the verdict blamed the relay. With a stall of 50 ms around the `nft` command,
four of four runs failed.

**Fix.** The thread records each frame that it has held for over 5 ms across such a return as overtaken, unless its link
stays redirected. The verdict excuses only the order of those frames within their stream. The same four runs pass.

**First attempt.** The frames were recorded like those that `impair` reorders. A review of the changed tests showed that this also excused their loss,
their delay and a stale epoch, on any link, and that the test passed even if no frame had been held.

**Second attempt.** The thread looked for the link in the present rules. If the next fault began during the stall, it recorded nothing, and the test failed 3 times in 12
on a busy host. It now uses the rules of the time of the return.

**Rejected.** Checking the queue just before the return leaves the time that `nft` takes, 30 ms or more. Never returning a link would
limit the rest of the run to that thread's packet rate.

**Test.** `test_stall_of_the_bridge_while_a_link_returns_to_the_kernel_is_no_violation`, `ExcusesOnlyTheOrderOfAFrameThatTheBridgeHeld`,
`RecordsOvertakenFramesOnlyOnLinksWithoutARule`.
