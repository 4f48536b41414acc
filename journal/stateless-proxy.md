# A stateless Kamailio script

## Problem

The example proxy had grown to 342 lines with eight hash tables. It was a second dialog state machine, which a restart lost and every user had to copy. Four known
issues came from it, and a callee outside its trusted network could not answer after a restart. Each earlier fix had added a table or a probe, because the script had
to tell the relay what a message meant, and so had to remember.

## Decision

The relay gets [the SIP keys](sip-keys.md) and remembers instead. The script sends every SDP as `offer`, from `request_route` or the core `reply_route`, which alone sees
every response and can drop a 2xx. It is an include file, and six changed lines connect Debian's stock configuration to it.

| Question | Options | Choice |
|---|---|---|
| May this response reach the relay? | Its source address; the transaction; a keyed hash in `Via` | The hash. The first fails for a foreign callee, and the second after a restart. It also covers the options for a late offer, which a callee could otherwise set to `emergency` |
| The hash's secret | Random per start; the machine's identifier; required | Required. The first defeats the purpose, and every local user can read the second |
| Refused media or an outage? | A probe before each 2xx; a count of drops; `expect-refusal` after a failure | The last. It has no race, and costs nothing while commands succeed |
| When has a first INVITE failed? | Any failure response; the failure route; the caller's ACK | Both of the last two. A response may be one fork's, a restart loses the failure route, and a caller that has vanished sends no ACK |
| A re-INVITE that crosses a BYE | Remember each BYE for 32 s, and forward it with port 0; reply 488 | 488. The BYE ends the sender's dialog anyway |
| BYEs after refused media | None; the `uac` module; the `dialog` module | `dialog`, as before. An ACK need not have the caller's Contact, so `uac` cannot address it. This is the only state, and losing it loses only the BYEs |

The review expected 140 lines. The file has 222 with its comments, of which the BYEs take about 40, and the example has 73.

## What the rtpengine module needed

- After a timeout, a command whose Call-ID and branch have an entry in the module's table fails without being sent, until another command enables the node. The lookup returns
  an entry before it checks its expiry, so on a quiet proxy every retransmission of a 2xx would fail. The old script made up a new `via-branch` for its probe.
  `rtpengine_allow_op` sends the command anyway. It would then try the same node 30 times, so `queried_nodes_limit` is 1.
- Kamailio 6 turns `aggressive_redetection` off, and then retries a node only after 60 s.

## Mistakes

- I took a second `loadmodule` for a warning, because that is what its first log line says. It is fatal, which showed only when a test loaded `ctl` beside the stock file.
- The first version marked a dialog as refused at a 1xx, and cleared the mark at the next accepted SDP. A late copy of that 1xx between the 2xx and its ACK would have ended a good call.
  The mark of a 1xx now has the CSeq, and counts only at a 2xx without SDP.
- `{s.substr,1,0}` of a one-character string works, but logs an error for every response.

## The random load

`sip_random_load.py` has parties that retransmit as RFC 3261 does, only faster, and check each other's audio after every step. Reference engines, three cores of a busy host:

| Script and relays | Loss, copies | Faults | Completed calls | Harmed calls |
|---|---|---|---|---|
| Release 0.2.0 | 5%, 10% | 12 | 229 | 12: ten got port 0, and two a BYE |
| This one, same seed | 5%, 10% | 12 | 253 | 0 |
| This one, two other seeds | 12%, 40% | 48 | 316 | 0 |
| This one, 40 concurrent calls | 8%, 25% | 90 | 1,971 | 0 |

- Its first version lost ng requests with nftables' `drop`. That fails `writev` with `EPERM`, so each loss was a failed command and no retransmission. Requests now go to the discard port, and a fifth as many still fail that way.
- One call in 295 was silent after a re-INVITE whose 183 had an answer. The test's callee sent no 491 if the proxy had already refused a copy of that request, so the relay never learned
  of the failure. I corrected that and it has not recurred, but I had no trace to prove the cause. The load now writes one for each harmed call.
- Beside a second cluster on the same three cores, the test's own process stalled for over 10 s and 58 calls timed out. That run says nothing about the script.

## A late offer that was declined after an outage

Once in about 20 runs of `test_first_final_response_while_all_relays_are_silent`, the script's `expect-refusal` succeeded just as the relays resumed, and a good call got port 0.
The reply's cause was not logged, and about 1,500 further commands at such a resume, 144 of them through Kamailio, did not repeat it. By reading, there is one way: a setup that has waited out its timeout gets
`no_capacity` while the engines are up but have not answered yet, and the read that then looks for an outage asked only whether they are up. It now asks what admission asks
(`EngineOutageTest.EnginesThatAreUpButUnconfirmedAreAnOutageForANewCall`). An outage that ended between those two steps still looked like a full group.
So the relay now creates the call again after a read that finds no outage, and declines only after a second refusal and a second such read
(`SipKeys.ExpectedRefusalTellsAFullGroupFromAnOutageThatHasJustEnded`). Which of the two ways caused the one failure is unknown.
