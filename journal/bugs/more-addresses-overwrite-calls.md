# After an increase of `address_count`, new calls overwrote live ones

**Found by** independent testers of the core and of the operator's tools. Once the added ports were used up, each setup got the port of a live call and
replaced it: 26 of 110 calls were lost. With two legs, all relays aborted.

**Cause.** `skip_free_slots` holds only a count. Replayed with more slots, it skipped an unused slot instead of the first released one. `claim_slot` then
ignored every slot that was not at the front, so slots in use stayed free.

**Fix.** The order of the free slots is now only a preference. `claim_slot` removes the named slot wherever it is, and moves the slots before it to the end, with
their quarantines. A bit per slot says whether the queue has it. Whatever a replica's order is, its free slots are exactly those without a leg.
That also repairs a snapshot that release 0.3.0 had already spoiled, and replaces `rebuild_free_slots`.

**Rejected.** Replaying with the capacity in the journal's header: the uncommitted entries are applied after the load, and are sent to other voters, so they
would still meet the new capacity. Naming the slots in the command: existing journals would stay wrong.

**Cost.** One bit per slot. A replica whose order differs rotates its queue once or twice, and then has the active's order.

**Tests.** `RuleTable.ReplayWithMoreSlotsKeepsTheRulesAndTheFreeSlots`, which compares replicas that changed their size at different entries, and
`RuleTable.SnapshotOfRelease03WithAUsedSlotAmongTheFreeOnesIsRepaired`.
