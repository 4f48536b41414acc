# Hold music in a subdirectory resumed a second late

**Found by** an independent tester of media.

**Symptom.** After an engine's crash, `music/hold.wav` resumed after 0.9 to 1.3 s, and the same file at the top level after 29 ms.

**Cause.** Only the top level of `prompt_directory` was preloaded, and the cache took `./hold.wav` for another file than `hold.wav`. The next engine resampled the file from its start.

**Fix.** The scan is recursive, and the cache normalizes its keys.

**Cost.** The scan of each second lists the subdirectories too.

**Test.** `PromptTest.PreloadsAFileInASubdirectoryUnderEachOfItsNames`.
