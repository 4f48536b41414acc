# A hung disk filled the runtime directory

**Found by** an independent tester of the core, and by a review of the code.

**Symptom.** While a voter's state disk was frozen, its tmpfs grew by 2 MiB/s at 2,000 setups/s, although its files stayed under 26 MiB. After 42 s, 100 MiB were
full. On a majority that ended all commits, and so the re-pins.

**Cause.** Only the thread that copies the journal closed the replaced runtime files, and it was blocked in the disk. Each snapshot left one more unlinked file open.

**Fix.** A thread that never touches the disk closes them. That alone would have left up to four files open: the copier held its two sources and those of its two
copies across the blocked call. It now holds weak references, and owns a file only for one read of 256 KiB from the tmpfs. If the file is gone, it goes on with the next one.

Truncating a replaced file would also have freed it, but would have emptied an operator's hard link, and turned a normal race into a read error.

**Cost.** One idle thread per journal, and `pread` with `pwrite` instead of `sendfile`.

**Test.** `JournalFilesTest.HungDiskKeepsNoReplacedRuntimeFileOpen`.
