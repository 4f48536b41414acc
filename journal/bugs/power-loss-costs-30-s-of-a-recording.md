# A power loss of an engine's host cost up to 30 s of each recording

**Found by** an independent review of the journal and the documents.

**Symptom.** A copy of the volume's block device lacked all audio of the last half minute.

**Cause.** The engine never synced, and the kernel writes a dirty file after 30 s.

**Fix.** A thread of its own calls `syncfs` once per second while anything is written. `fdatasync` was rejected without a trial: it needs one commit of the file system's journal for each of thousands of growing files.
The export fails if the rest of the loss exceeds 1 s.

**Cost.** Each recording causes a disk write per second. The sync includes other programs' data on that file system, and the process cannot end during it: up to 1.8 s on a disk that nine builds shared.

**Test.** `test_recording_reaches_the_disk_before_the_kernel_would_write_it`.
