# After 2 s without an active, one dead engine blocks all reads and updates

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** an independent test of [the fix that causes it](stale-engine-counts-as-current.md).

**Symptom.** All relays and one agent were killed, and the relays restarted after 2.5 s. Every `GET` and re-INVITE for the live engines' calls was refused, also after 40 s, so held calls stayed on hold.
That ends when the agent restarts, or after 5 minutes.

**Cause.** The merge gets the same reports as if the relays had gone on for 2.5 s with only the silent engine, and had acknowledged updates there.

| Failed attempt | Result in that second history |
|---|---|
| Trust a majority of the engines, whatever the age of their records | A read returns an old version, and an acknowledged update is lost |
| Serve only ng updates, since an offer and its answer describe both legs anew | The late report undoes the acknowledged re-INVITE |
| The same, but the re-INVITE wins over the late report | An acknowledged start of a recording is lost, because SDP does not repeat it |

Asking the witnesses when they last granted a lease proves nothing, because three relays are a majority without them. Nor does a refused connection, which a firewall also causes.

**Not built.** The active could have the voters record that it goes on with at most half of the engines, before it acknowledges a change in that state. A merge could then trust a majority at any age.
That needs a new field in the view, and a vote during the failure of the engines.

**Tests.** `MergeTest.KnownIssueCallOfALiveEngineIsRefusedAfterALongOutageWithADeadEngine`. `ReinviteOfAnOutdatedCallLosesNoAcknowledgedUpdate` fails with each of the attempts.
