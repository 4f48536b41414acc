# A group that was down delayed a TCP trunk's other calls

**Found by** an independent tester of the clients.

**Symptom.** With one of two groups down, a third of the calls on one TCP connection took over 1 s, whichever group they used.

**Cause.** A call's command probed the silent group, and held its worker for 2 s. One worker reads a whole connection.

**Fix.** A timer process sends the probes, and the workers only read its result. An entry expires after 6 s without a renewal, so a group does not stay excluded if that process fails.

**Cost.** One more process. The first command after a failure still waits for its timeout.

**Tests.** `test_group_that_is_down_does_not_delay_a_tcp_trunk` and `test_no_worker_waits_again_for_a_group_that_stays_down`.
