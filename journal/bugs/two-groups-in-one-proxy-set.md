# Two groups in one Kamailio set refused half of all calls

**Found by** an independent test of the example proxy.

**Symptom.** 7 of 20 INVITEs failed with `belongs to group 0`.

**Cause.** A comment in the example suggested that set-up. The module picks a node by Call-ID, while a group serves only its own SBCs.

**Fix.** The comment is gone, and `docs/ng.md` says to give each group a set of its own. No code changed, so there is no test. Replying `load limit` would make the module try the
next node for one command, but it picks anew for each `via-branch`, so a later re-INVITE or `delete` would still reach the wrong group.

Any group now takes any call, and the include file chooses the set itself: see [proxy-groups.md](../proxy-groups.md).
