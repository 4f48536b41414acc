# A relay that could not commit, or lacked the log, kept the lease

**Found by** an independent tester of the core.

**Symptom.** Two total outages without a time limit, each beside a majority that could have served.

1. A relay with a dead control link started first after a crash of all relays. It won the ballot over the media network, and could open no link for the log.
2. Two relays could not reach each other, and their witness rebooted. The evicted relay won, and waited for the journal of the other, which could not win.

**Cause.** A lease needs only heartbeats. The active handed over only to a standby, or during a fetch to a relay that it reached itself.

**Fix.** Each relay reports the voters that answer it and have an open link for the log. One that lacks a majority of them is the last candidate. A relay that could serve says so in its requests, and the voters pass that on. A winner that lacks the log or a majority for 250 ms steps down for such a relay, and starts no ballot for 250 ms. [serving-majority.md](../serving-majority.md) has the options, and what the first version missed.

**Cost.** About 45 bytes per heartbeat in a group of five voters. Voters of release 0.3.0 pass no offer on, so a winner yields only once the voters in between are upgraded.

**Tests.** `YieldTest`, `TwoRelaysAndAWitnessTest`, `LastingFaults`.
