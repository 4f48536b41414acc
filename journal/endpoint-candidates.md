# Media decides between two signaled endpoints

## The problem

Release 0.2.0 chose an endpoint's owner from the arrival order of requests, and never revised that choice. Nine known issues had that cause.
Each was a pair of histories with identical commands and opposite right results:

| Commands | One reading | The other |
|---|---|---|
| An answer returns to an earlier SDP | A copy of the 183 | A 200 on the first port |
| A fork's 183 arrives again after another fork's | A copy | The fork resumes its early media |
| An offer follows a `delete` of its Call-ID, on a port that another call holds | The `delete` overtook it, and the holder is live | A retry after a 407, and the holder's teardown was lost |
| A setup names a port in use | A new call | A copy that has outlasted its tombstone |

Every earlier fix picked one reading more finely, and broke the other: see [the copied 183](bugs/ng-copied-183-takes-early-media.md),
[the retried INVITE](bugs/ng-retried-invite-refused.md) and [the overtaken offer](bugs/ng-offer-overtaken-by-bye.md). That left six kinds of claim and six kinds of tombstone.
The missing fact is where the SBC sends. Only the live call's SBC knows that call's virtual port, and sends to it.

## The design

[docs/media.md](../docs/media.md#other-sources) has the rules. Two questions that the six claims had mixed are now separate:

- **Which description does this leg have?** The ng front end puts a doubtful one into `Call.candidate_legs`.
- **Which call has this endpoint?** `take` or `wait`. A detached leg's own endpoint is a candidate without being stored, so a worker watches up to two.

The worker only reports. The active changes the rule with an ordinary `PutRule`, so replication, the engines' store, the drain and P4 need nothing new.
The XDP program is unchanged, because it already passes frames from other sources to the worker.

## Options

These were decided by argument and by the tests that are named, not by measurement.

| Question | Option | Result |
|---|---|---|
| What selects the endpoint | Latch to any source, as rtpengine does | Rejected: anyone who finds the port gets the call's audio |
| | Try again when the holder ends | Needs an index of detached legs, and does nothing about a holder that never ends |
| | **The candidate's own media** | No index: the detached leg's port still receives the packets |
| How long a candidate must send | 200 ms between its first and last packet | Rejected: one late packet of an ended call, or a stalled worker, supplies that |
| | **200 ms, of which a packet adds at most 40** | `LastPacketsOfAnEndedCallDoNotCountEvenIfSomeAreLate`. An independent test won with seven packets 600 ms apart, so a pause also restarts the count |
| When the holder keeps the endpoint | If it received within the same 200 ms | Rejected: a stale call's sender that runs on for longer wins during any pause of the live one, which breaks P2 |
| | If it ever received from it | Rejected: a stale holder did, so a retry would never win |
| | **If it received since it got the endpoint or was challenged, and within 2 s** | A copy never receives, so it loses after 200 ms. A pause of a live call decides nothing |
| Who knows the holder's state | A timestamp per packet | Needs a change of the XDP program and of a full cache line |
| | **The active asks the holder's worker** | `CheckHolder` carries the report and returns it, so the active keeps no state |
| What a possible copy does first | Apply it, and keep the old description as the candidate | Every copy costs 200 ms of audio |
| | **Keep the current one** | A copy costs nothing, and the rarer real return costs 200 ms |
| | Keep the current one for another fork's answer without flags too | Failed `FinalResponseRepeatsItsAnswerAfterAnEarlyUpdate`: that is the usual 200 of a forked call, which would lose its first 200 ms. It is applied, unless its port is held |
| Where the candidate is stored | In `rules::Leg` | `Rule` is at the limit of its size class |
| | **Only in the serialized call, with a flag** | Parsed for the few legs that have one |

A call with `request_order` never regains an endpoint: its order is a fact, and the lab's senders run on for up to 500 ms after a lost teardown.

## Measurements

An ng retry waited for the port of a stale call whose other party kept sending. These are the times from the SBC's first packet to its first audio, one run each on three shared cores.
The fault began within 150 ms of that packet. No run delivered a packet of the stale call.

| Fault | Segment | XDP | XDP with rtpengine |
|---|---|---|---|
| None | 215 ms | 229 ms | 230 ms |
| Switchover | 307 ms | 328 ms | 410 ms |
| The active restarts | 410 ms | 448 ms | 388 ms |
| The active pauses | 412 ms | 347 ms | 329 ms |

60 displaced calls that began to send together were all heard again after 230 to 234 ms.

## Wrong guesses

A new active first took a holder that it had not heard for one that never received. An independent test switched over during a pause of the live call, and 500 ms of late RTP
gave the stale call the port. Now it counts as heard at the activation. A call that a copy displaced just before a takeover therefore waits up to 2.2 s.

Two claim values looked sufficient for every request. They are not for one that says nothing about a leg: a `PATCH` of a stale call's cost would
reattach it or interrupt the holder. So a leg's claim is optional.

A `wait` makes the holder confirm itself, since otherwise a stale holder's audio reaches the retry. A `recvonly` holder cannot, and would be muted by a mere copy.
Only that case still refuses the offer.

## A group with a relay of release 0.2.0

Nothing depends on the feature level. The log has no new command, and the old relay keeps `candidate_legs` as an unknown field. While it is the active, each leg stays
as it is, as that release would leave it. A `delete` also leaves the tombstones for which the old relay refuses a late first offer on a port in use.
Two gaps last for 32 s after a change of the active between the releases. A new active may let such an offer take the port, until media returns it.
An old active no longer recognizes a late offer in a response to a failed INVITE, if that dialog was never answered.

## What remains

- A copy that outlasts its tombstone is identical to a new call. It exists until it is reaped, and holds the endpoint until the SBC has sent for 200 ms.
- A leg whose SBC sends no RTP gives no evidence, and stays as signaling left it.
- A packet of a stale holder that arrives after a retry has begun to wait confirms that holder, which then keeps the port for 2 to 3 s.
- An SBC that loses a teardown, names the port in a new call, and goes on sending the old call from it for over 200 ms before the new call's first packet,
  looks like a live call that a copy has displaced. The old call gets the port until it has been silent for 2 s.

## A source that no SDP named

A party behind NAT was silent with no sign but a drop counter, which junk also raises. An alert on that counter would fire for every port scan.
The same accounting now reports a source that sends valid RTP for 2 s while the signaled one sends nothing. A leg without an endpoint reports nothing, because early media may precede its answer.
