# The lab aborted a run when a machine rebooted during a copy of its records

**Found by** CI: `test_whole_host_reboots` ended with `cannot read the record file "engine-0.31609"` as soon as the machine was back.

**Cause.** The orchestrator lists a machine's record files and then reads each. A read that the lost machine had not answered was sent again to the rebooted supervisor, which no longer had the file. Any refused command fails the run.

**Fix.** A supervisor answers with an empty delta if the file does not exist and it has never served it. The orchestrator then keeps its last complete copy, with that copy's time, as it does for a machine that stays down. A file that disappears after the same supervisor served it, or during the final collection, still fails the run.

**Test.** `RecordCollector.KeepsItsCopyIfTheMachineRebootsBetweenListingAndReading`.
