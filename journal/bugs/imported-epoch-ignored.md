# `import-view` had no effect on a host that was not rebooted

**Found by** an independent tester of the operator's tools. The command reported epoch 512, and the group continued at 2.

**Cause.** The import writes the `.voter` file. While the `.vote` file of release 0.2.0 exists, the load read only that, and the first write replaced the import.

**Fix.** The load takes the higher `min_epoch` of both files.

**Test.** `VoteFileTest.ImportedEpochCountsBesideTheFileOfRelease02`.
