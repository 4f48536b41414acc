# Recordings cannot be found by call identifier

**Found by.** An independent test of recording.

**Symptom.** `@` appeared in file names as `%2540`, and identifiers with a common prefix of 128 characters had the same
name.

**Cause.** The agent encoded the identifier, and rtpengine encoded it again. The encoder truncated it.

**Fix.** rtpengine gets the plain identifier. One that does not fit in a file name ends in a digest of the whole.

**Tests.** `RecordingTest.NameStartsWithTheCallIdEncodedOnce`.
