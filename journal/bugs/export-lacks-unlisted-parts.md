# The export succeeded without the parts that the call did not list

**Found by** two independent testers, of the media and of a checked record of clients.

**Symptom.** After 90 refused `play media` commands a call had 271 files and listed 256. A call that moved to an engine with a frozen disk listed no part for it, although the file was written later. Both exports exited 0, without up to 70% of the audio.

**Cause.** The list had no way to say that it was partial. The relay dropped the 257th part and each report of an earlier pin, and the engine named a file only once it existed. A file that had failed in the middle looked like silence.

**Fix.** The engine names a file as soon as a packet waits for it, unless the recording is still tentative. The relay takes a late report by the call's key. An empty path stands for lost packets or further parts, and appears as `recording_incomplete`.
A whole file ends with an end record. See [the design](../complete-recordings.md).

The first version accepted an unfinished last part of any call in progress. An independent tester of the fixes pointed out that it must be finished after `stop recording`.

**Cost.** Such exports now need `--allow-missing`. Each file grows by about 140 bytes.

**Tests.** `RecordingPartsTest.*`, `RecordingTest.FileIsListedWhileItsPacketsWaitForAStalledDisk`, `RecordingTest.FailedFileIsReportedAndReplacedWhileAudioGoesOn`, `WavExport.FailsForAPartThatItsEngineHasNotFinished`,
`test_export_fails_until_a_stalled_disk_has_the_stopped_recording`, and the general check `test_every_export_of_a_random_load_has_what_was_forwarded_and_nothing_else`.
