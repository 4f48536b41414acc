# A relay that could not commit, or lacked the log, kept the lease

**Found by** an independent tester of the core.

**Symptom.** Two total outages without a time limit, each beside a majority that could have served.

1. A relay with a dead control link started first after a crash of all relays. It won the ballot over the media network, and could open no link for the log.
2. Two relays could not reach each other, and their witness rebooted. The evicted relay won, and waited for the journal of the other, which could not win.

**Cause.** A lease needs only heartbeats. The active handed over only to a standby, or during a fetch to a relay that it reached itself.

**Fix.** Each relay reports the voters that answer it and have an open link for the log. One that lacks a majority of them is the last candidate, and as the active it steps down after 250 ms if another relay has one. A winner that has committed nothing also steps down for a relay that only another voter hears. It then starts no ballot for 250 ms.

**Cost.** Up to 54 bytes per heartbeat between relays. In the second case, audio returns after 1.2 s if the wrong relay has won. While two partitioned relays both lack the log, they take turns, at one epoch per second.

**Tests.** `YieldTest`, `TwoRelaysAndAWitnessTest`.
