# Two groups that had both served a prefix went on granting it

**Found by** the developer of [the fix for one such group](new-group-opens-its-prefix-early.md), as what it left open.

**Symptom.** Two groups had each run alone, and were then joined with files that each named its own group as the prefix's home. They never synchronized, and both gave the same ports to their calls.

**Cause.** A group keeps its open addresses when others are added, so that adding a group refuses no call. A differing digest did not say whether the other group had them open too.

**Fix.** A group that is not synchronized sends its open ranges to each group with another digest, which closes those that overlap. Closing at any differing digest would refuse calls during each ordinary reload.

**Limit.** Until both have reloaded, neither accepts the other's datagrams. They are then two installations that serve one SBC, and each looks the same as it would without the other.

**Cost.** None without such a conflict.

**Test.** `NewGroupTest.GroupsThatHaveBothServedAPrefixCloseItWhileEachListsItAsItsOwn`.
