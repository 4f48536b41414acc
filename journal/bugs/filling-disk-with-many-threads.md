# A slowly filling disk lost recorded audio on an engine with many threads

**Found by** an independent tester of the media.

**Symptom.** With 32 threads, 13 to 23 of 32 recordings lacked up to 460 ms, although another engine had room.

**Cause.** Each writer reserved 64 KiB for each of its own files, and all writers fill the same disk.

**Fix.** `SharedDisk` counts the files of all writers.

**Cost.** Calls leave a filling disk earlier: at 375 MiB of free space with 6,000 recordings.

**Test.** `FileWriterTest.ReservesSpaceForTheFilesOfOtherWriters`.
