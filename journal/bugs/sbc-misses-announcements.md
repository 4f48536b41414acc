# An SBC that missed the announcements stayed silent

**Found by** an independent test of the core, and a test behind a router that ignores gratuitous ARP.

**Symptom.** After a handover, audio stopped until the neighbor's ARP cache expired.

**Cause.** The virtual IPs resolved to the active's own MAC. A previous active passed frames on only after the cause `active_silent`.

**Fix.** By default the [virtual MAC](../virtual-mac.md) moves with the role, so no cache changes. For groups without it, a previous active now passes frames on after every cause.

**Cost.** A relay's switch port must accept three MAC addresses. With `media.virtual_mac = false`, a neighbor must still learn the new MAC before the previous active stops or the role moves again.

**Tests.** `tests/dataplane/virtual_mac_test.cpp`, `GroupTest.UnhealthyActiveForwardsFramesToItsSuccessor`.
