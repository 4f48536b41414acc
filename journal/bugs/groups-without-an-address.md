# Groups without an address could send to one port

**Found by** the tests of release 0.3.0, as two known issues. An independent reader of the code showed that a reload was enough.

**Symptom.** After a prefix had moved, a leg whose teardown was lost kept sending to a port that the other group had given to a new call.

**Cause.** Such groups exchanged no claims, and no local rule can tell that another group has reused a port. Only the group that lost the prefix refused the reload.

**Fix.** Several `[[groups]]` entries need an `address` each. The check of reloads and the muting of foreign legs are gone, with their tests.

**Cost.** Such a fleet must add the addresses before it upgrades.

**Tests.** `RelayConfigTest` refuses the file. `FleetTest.LegWhoseTeardownIsLostAfterTheMoveStopsSending` and `ReceiveOnlyLegKeepsItsAudioWhileItsPrefixMovesAndReturns` cover the two issues.
