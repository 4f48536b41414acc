# The agent waits for an ng reply without limit

**Found by.** Independent tests with a frozen recording volume, and with a firewall rule on rtpengine's ng port.

**Symptom.** One recorded call on the frozen volume stopped each engine in turn, and 30 of 30 other calls had gaps of up
to 4 s. Behind the firewall rule, setups never finished.

**Cause.** Commands had no deadline. Each retransmission of a command in progress blocks another rtpengine thread on the
cookie cache.

**Fix.** A command is overdue after 500 ms. Waiting sessions are then refused, and the quota falls to the load. A
recorded call's command is retransmitted only after a socket error or 30 s, and while it is overdue only recorded calls
are refused. Failing the command itself was rejected: its `delete` would block a thread too. An engine with recordings
in progress still hangs on a stalled disk, inside rtpengine.

**Tests.** `NgClientTest.RetransmitsABlockingCommandOnlyAfterTheServerHasEnded`,
`RtpengineTest.RefusesCallsAndOffersNoQuotaWhileCommandsAreUnanswered`.
