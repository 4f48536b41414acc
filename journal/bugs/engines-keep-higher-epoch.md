# Engines ignored a group that restarted on an empty etcd

**Found by** independent tests of the core and of the operator's tools.

**Symptom.** All relays restarted after etcd had lost its data. The group ran at epoch 1 without engines, and refused every call.

**Cause.** An engine ignores a lower epoch. It named its own only in probe replies, and a relay probes only engines that have accepted it.

**Fix.** A relay takes a higher epoch from any engine message, including the registration, and moves above it. The calls return from the engines.

**Cost.** None.

**Still open.** If the engines and witnesses have lost the epoch too, only a guard knows it. The guard sends nothing, so it drops the group's frames until it is reset, or until handovers have raised the epoch that far.
Letting it accept a lower epoch after some silence would also admit a previous active; that was not tried.

**Tests.** `tests/system/regression/test_etcd_faults.py`; the case with only the guard is expected to fail.
