# A short silence ends links for the rest of a control-network outage (open)

**Found by** an independent test that checked a record of clients' requests under faults.

**Symptom.** With the control network down, a pause of a relay or a media outage of 1.5 s left the active without standbys, and without the engines of other hosts,
until the control network returned.

**Cause.** A link without its TCP connection ends after 1 s of silence, and only a TCP connection can start a link.

**Not fixed.** That timeout is also how a link detects a dead peer, so a longer one delays that and only moves the limit. The fix is a handshake over datagrams, which
is a new protocol and has not been tried.

**Test.** `MultipathTest.KnownIssueShortSilenceEndsALinkWithoutAConnection` is expected to fail.
So are `ControlOutageTest.KnownIssue*`: for the same cause, a relay or engine that restarts during the outage joins only after it.
