# A direct call stays silent if its last engine dies during a playback

**Found by.** Independent testers of the media features and of the clients' record.

**Symptom.** A file of 1 s was played into a direct call, and the only engine was killed meanwhile. The call had no audio 10 s later, and still showed the playback.

**Cause.** Only an engine's report ended a playback or a digit, and an unpinned call has no engine.

**Fix.** The active removes them from unpinned calls by their schedule, which the rule has. It checks 32 calls per probe round.

**Cost.** A call is unpinned 1 s after its engine's failure, so its audio returns no earlier. One that plays without end stays silent until an engine returns or the playback is stopped.

**Tests.** `MediaControlsTest.CallWithoutAnEngineIsDirectAgainWhenItsPlaybackAndDigitsHaveEnded`.
