# A dead control link raised no alert, and PomonaNoLease could not fire

**Found by** an independent tester of the operator's tools, with Prometheus and the packaged rules.

**Symptom.** With the control links of a standby and both witnesses down, no alert was pending, although `ctl wait` called the standby unhealthy.

**Cause.** A standby's faults were alerted only from its own metrics, which are scraped over the dead link. PomonaNoLease needed 15 s as an active without a lease, but an active steps down after 1 s.

**Fix.** PomonaControlLinkDown and PomonaStandbyUnhealthy use the serving relay's metrics. PomonaNoLease is gone; PomonaNoActiveRelay fires in its case.

**Test.** `tests/relay/alerts_test.yml`.
