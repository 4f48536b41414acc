# A thousand loading prompts made other calls' recordings fail

**Found by** an independent tester of the limits.

**Symptom.** With 1,400 different prompts, about 400 setups got "Too many open files", and unrelated recordings lost up to 3,342 packets.

**Cause.** A prompt keeps its file open until it is decoded, and the engine, unlike the other services, kept systemd's soft limit of 1,024.

**Fix.** The engine raises the limit to the hard one, which is 524,288 under systemd. The capacity bounds the open prompts far below that. Under a lower hard limit, a recording that fails now has `recording_incomplete`.
Reopening the prompt for each block was rejected: a rename would then change the file in the middle.

**Cost.** 512 KiB of kernel memory.

**Test.** `test_engine_raises_its_descriptor_limit`.
