# After a codec change, the export dropped the packets of the previous codec

**Found by** an independent tester of the fixes.

**Symptom.** A party sent its old codec for 1 s after an update. The export lacked that second, and exited 0.

**Cause.** Each announcement replaced the leg's formats, and the reader skips an undeclared payload type.

**Fix.** An announcement keeps the earlier formats whose payload types it does not declare. A part that starts after the change still lacks them.

**Cost.** None.

**Test.** `WavExport.KeepsThePreviousCodecAfterAChange`.
