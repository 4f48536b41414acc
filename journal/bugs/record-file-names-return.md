# Record files reused their names, so an archive lost earlier records

**Found by** an independent tester of the operator's tools.

**Symptom.** A job moved `*.jsonl` to an archive three times, which then had 5 of 15 records.

**Cause.** The relay took the number from the directory's listing, and created the file if it was missing.

**Fix.** It only reopens an existing file. A new segment's number is the Unix time in milliseconds, or the previous number plus 1 if that is larger. A stored counter would be lost when the whole directory is moved.

**Cost.** Numbers have 13 digits and are not consecutive. They still sort after the earlier ones.

**Test.** `RecordFiles.NeverReusesTheNameOfARemovedFile`.
