# A fork's delete ended a call whose engine reported late

**Found by** an independent check of clients' records under faults. All relays restarted while one agent was paused. The `delete` of a losing
fork then ended all 6 answered calls of that engine.

**Cause.** Any `delete` of an unknown call left a tombstone for its whole Call-ID, so the late copy was discarded.

**Fix.** A `delete` with a `to-tag` or `via-branch` needs a committed read, which is refused while the table may lack calls.

**Cost.** The `delete` for a BYE is refused in that state too. Its call returns, sends nothing, and is reaped as idle.

**Test.** `Dialog.DeleteOfAForkIsRefusedWhileAMergeMayRestoreItsCall`.
