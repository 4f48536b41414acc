# Recordings filled the disk that the relay needs for its journal

**Found by** an independent tester of the sync before each acknowledgment, by reading.

**Symptom.** The deployment guide puts a relay and an engine on one `/var/lib`. Once recordings have filled it on three hosts, no quorum can sync, so no request succeeds.

**Cause.** The engine's check of the free space only moved calls. A call that could not move was written until ENOSPC.

**Fix.** The engine writes nothing below the reserve that the call records leave: 1 GiB or a tenth of the file system. The agent refuses and moves calls above the same reserve, but cannot stop rtpengine's writes.

**Cost.** That space is unused on a volume that has only recordings.

**Test.** `SmallVolumeTest.WriterLeavesTheReserveToOtherPrograms`.
