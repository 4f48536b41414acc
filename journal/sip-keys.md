# The SIP keys, the transition table, and transfers

## Problem

An ng command says `offer`, `answer` or `delete`, and has two tags. It does not say which SIP message it stands for. The
relay guessed that from SDP hashes, via-branches, two flags and 15 stored booleans, in the same functions that changed the legs.
The example proxy kept a second dialog state machine to choose the command and the flags. Five known issues were wrong
guesses, and a test with new inputs found a sixth: after a B2BUA had replaced the caller, both commands got `ok`, and the old
caller still got the callee's audio. The relay had taken the new party for a losing fork.

Both proxies' modules pass an unknown `KEY=VALUE` flag on as a key, so a script can simply state the method, CSeq and status.

## Structure

| Option | Verdict |
|---|---|
| Translate the keys into perfect flags and via-branches, and keep the old code | The smallest change. But the guesses would stay in the path of a proxy that needs none, and a rejection after a PRACK has no form in flags |
| Invent CSeqs for a proxy without keys, and keep only the new records | One store. But the old guesses need facts that CSeqs lack, such as "this answer may be the 2xx or a copy", and calls stored by the last release have only the old records |
| **Two readers that return the same `SipEvent`, one table, and actions that guess nothing** | Chosen. The 175 earlier ng tests passed unchanged on the first run |

`read_sip_event()` looks a request up by its sender and CSeq. `infer_sip_event()` builds the request's phase from the old
records. The table has 11 phases and 35 entries; every other pair is a copy. `call_session_answer.cpp` went from 211 lines to
about 110. The guesses did not shrink: they are 470 lines in one file, which a proxy with the keys never enters.

The first plan was one number per party: the highest CSeq and status, with everything below it a copy. That fails in ordinary flows.
A PRACK or UPDATE has a higher CSeq than the INVITE whose 200 is still to come, and an INVITE without SDP is not reported at all until
its response. So a dialog keeps its last 8 requests, and the number only marks what it has forgotten.

Other decisions:

- **A 2xx wins over a failure** of the same request, because the failure may be the proxy's own timeout. The rollback swaps the
  legs with the saved ones, so a late 2xx without SDP swaps them back.
- **A failure response ends one fork, never the INVITE.** A stateless script sees each fork's response, and cannot know which is the
  last. The caller's ACK shows that.
- **`expect-refusal` fails if the SDP is acceptable.** Kamailio's script sees only success or failure, so success must have one meaning.
  "No capacity" is both a full group and an outage of all engines; a second read tells them apart. Doing that read first would have
  been wrong: it also hides that a missing engine may have the call, and a 200's answer would then have started a new one.
- **An ACK with an unexpected SDP is rewritten, not refused.** Phones repeat their offer there, and a script ends a call whose ACK is refused.
- **A 1xx with a new SDP reopens a late offer that a PRACK has answered.** My first table took it for a copy, and a flow test through Kamailio went silent.

## Transfers

| Option | Verdict |
|---|---|
| Connect whichever dialog answered last | A losing fork's late 183 would take the call |
| Connect the new dialog, and leave the old one confirmed | The new party's BYE would connect the old party again |
| End the old dialog | A B2BUA that parks a party on a music server and brings it back would get "has ended" |
| **A role per dialog: current, joining or replaced** | Chosen. A failed transfer and a replaced party are the same state, and a new offer makes either join |

A replaced dialog is stored as an early one, so a relay of the last release takes it for a losing fork.

## What the random flows found

`random_sip_flow_test.cpp` generates SIP messages, not commands, and sends them through four scripts. The hand-written tests all passed before its first run.

| Failure | Cause |
|---|---|
| A copy of the first INVITE looked like a transfer, and kept the call after its BYE | The only record of that INVITE had ended with the replaced party's dialog. The call now remembers its accepted INVITEs |
| A copy of a losing fork's 183 created an ended call again | The same, for the tombstones |
| A copy of a transfer's ACK answered the next offer | Without keys, its via-branch was not recorded as a request's |
| A copy of the replaced party's BYE ended the call | Without flags, it matched the new dialog by its other tag |
| The new party stayed detached | Its 2xx repeated its 183, so it claimed its port as a possible copy |
| A script that gained the keys while a call rang never saw that call accepted | An UPDATE came before the first response with keys, and only dialogs without records were adopted |
| A copy of a failed fork's 183 took another call's port, and a copy of its UPDATE looked like a transfer | A copy of the INVITE had made the fork's tag reusable. The first 40 seeds missed these |
| A copy of a failed INVITE created its call again | Only the caller's ACK tells that copy from the next target's INVITE, and it was not recorded |
| Copies from the early dialog of a failed INVITE looked like a transfer in the call of its retry | Only a new call was checked against the tombstones. Now a new dialog is too |

One more failure was the test's. I first blamed a fork's failure that the script with flags does not report, and reporting it changed
nothing. The cause was a copy of the first INVITE after a 183, which without keys looks like the same INVITE sent to the next target.
A stateful proxy absorbs that copy. The script with keys gets it.

## Cost

`front_end_benchmark --benchmark_filter=ng_calls/256`, without the keys, alternately, on 3 cores of a machine at load 70: the front end took 69, 93 and 79 us per call
in the last release, and 67, 68 and 81 us now. The difference is within the noise.

## Limits without the keys

| Situations that give identical datagrams | They need | The relay |
|---|---|---|
| A BYE, and the failure of a re-INVITE without SDP: `delete` with both tags and a new via-branch | End, and keep | Ends the call |
| A BYE during the sender's re-INVITE, and that re-INVITE's rejection: `delete` without via-branch | End, and keep | Keeps it until the idle timeout |

Keeping every such call until its media stops was rejected: each BYE of such a proxy is ambiguous, so the parties could talk on after billing has ended.
