# Removing the active by the runbook locked out the API, or silenced calls

**Found by** independent testers of the operator's tools and of the core.

**Symptom.** After the other hosts had applied a file without the active's host, they answered 503 without a redirect, and the change never started. The engines dropped their links to the active, which moved or silenced their calls for up to 13.8 s.

**Cause.** The active's own file cannot omit it, so the files never agreed, and nothing made it hand over. An engine closed the link to a relay at the reload that removed it.

**Fix.** An active that a peer's file omits makes a switchover to a standby that no file omits. A relay whose file gives the active's id another address keeps the previous address, and reports the id as omitted, until that switchover is over. An engine keeps an open link to a removed relay, unless the reload replaces all relays.

**Wrong guess.** The first version read only the files of configured peers. Three files that each omitted the next relay then moved the role four times per second.

**Cost.** That switchover does not wait for the budget of handovers, like an operator's.

**Tests.** `VoterChangeTest.ActiveThatAPeersFileOmitsMakesASwitchover`, `ActiveWhoseIdHasMovedToAnotherHostMakesASwitchover` and `FilesThatOmitEachOtherDoNotMoveTheRole`; `ControlPlaneTest.ServesARemovedRelayUntilItsLinkCloses`.
