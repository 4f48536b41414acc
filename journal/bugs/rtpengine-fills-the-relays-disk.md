# rtpengine filled the disk that the voters need

**Found by** the developer of [the same fix for `pomona-engine`](recordings-fill-the-relays-disk.md), as what it left open.

**Symptom.** With rtpengine and a voter on one file system, recordings used the reserve. Once most voters' disks were full, no request was acknowledged.

**Cause.** The agent only reported a filling disk. A call that no other engine could record stayed, and rtpengine went on writing. Each re-pinned or refused call also left two files.

**Fix.** Below the reserve, each session sends `stop recording`, which leaves the audio alone, and reports its lost packets. A new call is created without a recording.
The session sends the command, and not the thread that watches the disk: a session would otherwise miss a stop if the space returned before its next tick.

**Cost.** None. rtpengine can use about 0.5 s of recordings of the reserve.

**Test.** `SmallDiskTest.RecordingsStopAtTheReserveAndReportTheirLoss`.
