# `check-config` deleted a `.staging` directory beside the group file

**Found by** an independent tester of the operator's tools.

**Cause.** The check stages each host file beside the group file, under a fixed name, and first removed whatever had that name as the remains of a killed process.

**Fix.** The directory comes from `mkdtemp`, and nothing else is removed. A killed process now leaves a directory that only its owner can read.

**Test.** `test_check_config_leaves_the_directory_as_it_was`.
