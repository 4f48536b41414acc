# Recordings cannot be found by call identifier

**Found by.** An independent test of recording.

**Symptom.** `@` appeared in file names as `%2540`, and identifiers with a common prefix of 128 characters had the same
name.

**Cause.** The agent encoded the identifier, and rtpengine encoded it again. The encoder truncated it.

**Fix.** rtpengine gets the plain identifier. One that does not fit in a file name ends in a digest of the whole.

**Hidden files.** rtpengine does not encode a leading `.` or `-`, and would encode our `%2E` again, so such a name gets the prefix `_`.

**Metadata.** ng accepted `metadata` and dropped it. It now waits in the signaling state, and is in `service.engine_parameters` only while the call is recorded:
a change of the service replaces rtpengine's call, and many scripts send other metadata with each command. A field of its own in `Service` would have added
nothing to one that every engine already gets. The test also showed that the agent dropped rtpengine's prefix from the name of a crashed recording's metadata file.

**Tests.** `RecordingTest.NameStartsWithTheCallIdEncodedOnce`, `RecordingTest.MetadataSurvivesACrashAndStaysOneLine`, `Negotiation.MetadataReaches*`.
