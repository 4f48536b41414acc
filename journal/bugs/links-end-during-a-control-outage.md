# A short silence ended links for the rest of a control-network outage

**Found by** an independent test that checked a record of clients' requests under faults.

**Symptom.** With the control network down, a pause of a relay or a media outage of 1.5 s left the active without standbys, and without the engines of other hosts,
until the control network returned.

**Cause.** A link without its TCP connection ended after 1 s of silence, and only a TCP connection can start a link.

**Fix.** That timeout is also how a dead peer is detected, so the link's user still sees it close then. But the link keeps its keys, and when the peer answers again
it opens with new streams, as a new connection would. A session number in each datagram separates the streams, and tells a side that was paused that its own have ended.

**Cost.** Three flag bits. A link to a peer that has died silently sends five datagrams a second for 10 minutes.

**Still open.** A restarted process has no keys, so it joins only after the outage; that needs a handshake over datagrams. `ControlOutageTest.KnownIssue*` are expected to fail.

**Tests.** `ControlOutageTest.LinksResumeAfterAPauseOfEachRelayAndAMediaOutage`, and in `MultipathTest`: `ResumesAfterEachSilenceWithNewStreams`,
`SideThatWasPausedFollowsThePeerIntoTheNextSession`.

`tests/system/regression/test_partial_faults.py` has a case on real processes.
