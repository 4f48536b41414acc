# `ctl status` and `ctl wait` fail against the previous release

**Found by.** An independent test of the upgrade.

**Symptom.** Both exited with a JSON library's error.

**Cause.** They required the status fields `voters` and `quorum`.

**Fix.** Fields that the previous release lacks are optional.

**Tests.** `CtlStatus.AcceptsARelayThatHasNoVoters`.
