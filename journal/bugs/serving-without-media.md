# A relay reported `serving` although none of its packets arrived

**Found by** an independent test of the operator's tools.

**Symptom.** An active without a working media link reported `serving` while every call was silent.

**Cause.** `serving` required only the active role and a recent lease, and the control network alone renews the lease.

**Fix.** It also requires a health other than `no_media`, unless there are no engines and no calls: a lone relay has nobody to answer it. An active whose link works but whose engines are all down still serves, so that `PomonaNoEngine` names that fault.

**Cost.** `serving` no longer identifies the active in every case; `role` does. `pomona ctl` uses both.

**Test.** `HandoverTest.ActiveDoesNotReportServingWhileNoPacketArrives`.

`tests/system/regression/test_partial_faults.py` has a case on real processes.
