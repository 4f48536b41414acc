# Dialog states, negotiation per direction, and options

## Dialog states

These states now serve only a proxy that sends no CSeq; [sip-keys.md](sip-keys.md) has what replaced them.

**Problem.** A dialog's state was inferred from eight fields, and five functions deleted things. A review found that a BYE
for one of two early dialogs deleted the call: no field said that the first INVITE was still open.

| Option | Verdict |
|---|---|
| One more condition in the BYE function | Fixes two early dialogs, but not one early dialog beside a fork that has sent no SDP yet |
| A `Fork` message that owns the first offer, apart from its dialogs | Not built. A late offer has a dialog and no fork's offer, so every lookup would have two cases |
| **Four dialog states, six offer-transaction states, and a list of ended dialogs** | Chosen. All earlier flow tests passed unchanged |

While a call rings, a BYE replaces its dialog with an unanswered copy, which stands for the open INVITE. My first version
let the ended dialog's retransmitted 183 claim that copy, because "an unanswered fork with this via-branch" was the test for
a new fork that reuses a tag. An ended dialog now keeps its via-branch.

The fuzzer found that a refused offer with `final` still connected its fork. Under sanitizers it ran only 56 inputs/s, so I
also linked it to a random generator in a release build. That failed at once, on the oracle: it demanded that an answer
with an earlier via-branch apply to a pending re-INVITE, which a flow test forbids. With both fixed, 45,000 sequences of up
to 150 commands passed.

## Formats per direction

**Problem.** A leg had one codec list, one clock and one event type. With events at 48 and 8 kHz, `12` arrived as
`11111112222222`, and Opus that an answer had renumbered arrived as DTMF.

| Option | Verdict |
|---|---|
| Two full lists in every leg | Cleanest, but the name `telephone-event` alone pushes a two-leg HTTP call past its rule's inline 152 bytes |
| **The existing fields mean "toward the SBC"; `sent_codecs` is set only if it differs** | Chosen. One accessor, `PayloadFormats`, hides the short form |

I first left ptime as one number per leg, and engines repacketized whenever the legs' differed. The
[differential test](differential-test.md) showed the cost: `a=ptime` passes through, so each side already sends what the
other wants, and a needless repacketizer lost partial packets that rtpengine forwards. A leg now also records the ptime
that its SBC was asked to send.

## The version in `o=`

**Problem.** The callee of a transcoded call sent one SDP as an answer and then as a refresh. We forwarded `0 101` and then
`8 101 0` under one version, and a receiver may ignore the second.

| Option | Verdict |
|---|---|
| Forward the stored SDP if the input is unchanged | Stores an SDP per party in every copy of the rule, and ignores changed options |
| Always number versions ourselves | Changes every call's `o=` line, which operators use to correlate traces |
| **Store a hash of the last forwarded SDP, and add an offset only when it changes under an equal version** | Chosen. It also repairs senders that forget to raise theirs |

Refreshes had a second fault of this kind: after a renumbering answer, the callee's own numbers reached the caller, which
redefines payload types within a session. Re-offers now keep the numbers that their receiver already sends.

## Options

**Problem.** Unknown options were ignored, so `transcode-PCMA` and `ptime=20` returned `ok` and did nothing. Integer values
were not even read.

I went through rtpengine's protocol document and flag parsers, OpenSIPS's module source and Kamailio's module manual. A list
of unsupported options would have over a hundred entries and be out of date with the next release, so the list is of those
that are honored or harmless, and everything else gets a warning. An error would be safer for options such as
`exclude-recording`, but would stop every proxy that sends `direction` or `asymmetric` today.

## Switchovers

**Problem.** The active dropped the commands that were in progress when it stepped down, and the proxy waited for its
timeout, which is 1 s in OpenSIPS.

| Option | Verdict |
|---|---|
| Finish all commands before handing over | A reply can wait 100 ms for the drain interval, and new requests would need a hold of their own meanwhile |
| Send replies after stepping down | They would leave from a virtual IP without a lease |
| **Forward the request to the successor, as if it had just arrived** | Chosen. Fingerprints already make a second execution harmless |

The test makes 200 calls/s without retransmissions, and always has four commands in progress. Two further losses appeared:

- The first run lost a two-fragment offer. I guessed that its fragments had straddled the handover, and a unit test shows
  that they can, so incomplete datagrams are forwarded too. Losses continued, so that was probably not the cause.
- With switchovers 45 ms apart, a trace showed replies that waited 100 ms for the drain interval, by which time their relay
  no longer had a successor. It now remembers the last one.

After that, 120 switchovers on each network lost nothing, on a busy machine. An unbroken series of switchovers less than
100 ms apart also timed out, with no drop counted. Switchovers are now [spaced out](code-review.md#defects).

## Refused answers in Kamailio

A proxy cannot reject a 2xx. Port 0 alone leaves a connected, silent and billed call. Building BYEs with the `uac` module
would repeat what `dialog` does, and its timeout with `send_bye` would also end every call after 12 hours. So the example
marks the dialog, and calls `dlg_bye()` once the ACK has passed.

## Cost

`front_end_benchmark --benchmark_filter=ng_calls/256`, alternately, on 8 cores of a machine at load 70 to 95, with glibc's
allocator:

| | Front-end CPU per offer, answer and delete, us | Cycles/s |
|---|---|---|
| `fba855c` | 68, 72, 73 | 14,000, 12,800, 13,900 |
| With all of the above | 91, 89, 101 | 12,000, 12,900, 13,300 |

That is 0.04 more cores at 2,000 calls/s. The changes were not measured separately. The profile is flat, with no function
of ours above 1.1%, so I left it.
