# The ng front end

## Problem

ng is a stateful dialog over UDP without ordering. A takeover may fall between an offer and its answer, or between a
request and its retransmission. rtpengine caches replies in memory by cookie alone, which does not survive a failover
and has joined unrelated calls (sipwise/rtpengine issue 1634).

## Where the state is

| Option | Verdict |
|---|---|
| A reply cache and dialog table in the front end | Lost in a takeover |
| Offer/answer logic in the control state machine | One request per command, but SDP work would delay re-pins |
| Replicating each reply | An SDP per command in the log and in every snapshot |
| **Read the call, change it, write it conditionally** | Chosen; the only one built. Two control requests per command |

The dialog is a protobuf inside the replicated call. Each write carries a hash of source, cookie and body, which the
group remembers. A repeat changes nothing, and its reply is rebuilt from the request and the call. The cost: a repeated
`delete` gets `ok` without statistics.

## Dialog rules

- A re-offer takes effect with its answer. A rejected re-INVITE then needs no rollback. The cost: packets from the
  offerer's new port are dropped until the answer.
- `rtpengine_manage()` sends the same `delete` for a rejected re-INVITE as for a BYE. Keeping a dead call until its idle
  timeout is cheaper than ending a live one, so an ambiguous `delete` keeps the call. An offer that we refuse (T.38) is
  recorded for the same reason.
- Deleting the connected fork restores an earlier answer only if the proxy deletes by via-branch. Otherwise that fork
  may have ended long ago, and its port may belong to another call.
- `a=ssrc` is removed, not rewritten: it is optional, and the relay replaces both SSRC and CNAME.

The first version stored one offer per dialog. Tests written from SIP call flows failed in five cases: colliding
re-INVITEs deleted the call; the first of them could not be answered; a via-branch used again after its deletion could
not be deleted; a hold in a transcoded call offered the other side no codec that it had; and a reply sent to the ng port
was answered with an error, which could loop. Offers are now stored per side. My first fix cleared the other side's
offer on every answer, so a retransmitted 200 OK cancelled a re-INVITE in progress; a test caught that too.

## Kamailio

Twelve flow tests through Kamailio 5.6.3 and rtpengine passed with no change to the front end.

I looked for a way to resolve the ambiguous `delete` without `via-branch`. `received-from` would differ for a rejection
that is handled in a reply route, but a CANCEL and a failure route carry the offerer's address, as its BYE does. Guessing
"BYE" would end live calls, so the rule stays. The example configuration sends `via-branch` and no `delete` for a
rejected re-INVITE, and a test sends a BYE during a re-INVITE.

The first run with 1,000 SIPp calls failed on a machine at load 45: 33 gaps of 100 to 180 ms, two seconds after the last
fault, while SIPp itself reported overload; and two streams that started after the first fault, because SIPp lagged 1.5 s
behind the signaling. The script now waits for SIPp's audio threads. I did not find where those packets were lost. With the
same limits but 125 instead of 250 setups per second, three runs on an idle machine passed. The rate has since been
restored; see [promise-audit.md](promise-audit.md).

## Gaps in the SIPp test

At 250 setups/s, 1,000 calls then failed three runs of three on gaps outside the faults. I suspected the agent. It uses 0.55 cores per
125 calls, about 70% of that inside `sendto`, and was not the cause. A capture of both directions separated the sender from the
path: SIPp itself paused for up to 185 ms, while no packet took more than 40 ms through Pomona and rtpengine. SIPp has one thread per
call, 2,000 in all. The runs below are all that were made, on a shared 32-vCPU guest, with the workload and limits unchanged.

| SIPp's audio threads | Gaps above the limit, per run | Steal per run, CPU-s | Observation |
|---|---|---|---|
| As before, everything on 16 CPUs | 26 | 2 | 15 of the 16 were busy |
| As before | 60 | 9 | The capture above |
| `SCHED_RR`, like the lab (`e8235eb`) | 6 / 0 / 3 | 1 / 2 / 9 | SIPp needs 7 cores instead of 3.5, and delays the lab: transit p99 45 ms instead of 5 |
| `SCHED_RR`, on 8 CPUs without the lab | 0 | 7 | 6 cores; 1% of the packets leave over 40 ms late |
| Normal priority, on those CPUs (`6c6cd3c`) | 0 / 1 / 105 / 4 | 8 | I took the first run for the fix |
| The same, each pinned to one CPU | 224 / 28 / 37 | 3 | Single threads wait up to 1 s, and about 200 streams, one CPU's share, stop together |
| **Pinned, `SCHED_RR`, and apart from dumpcap and Kamailio** | 0 / 0 / 0 / 0 | 0.3; 7 in the last | 3.6 cores; no gap above 70 ms in the first three |

The likely cause of the whole-CPU stops is dumpcap, which writes 370 MB to new pages; this guest is slow to provide them. That was not
confirmed. The last row's two changes were not measured separately.

One 30-call run with ASan binaries on a saturated machine counted 23 stale packets and no backward step. Its capture was not kept, and
the counter covered two things: an older epoch on any stream, and repeated audio. They are now separate. Five overloaded runs on one or
two cores, four of them with random pauses of the nodes and up to 32 takeovers, had neither, so the cause is unknown.

## OpenSIPS, and flows that the first tests missed

Neither Debian 12 nor conda-forge has OpenSIPS, so its `rtpengine` module was read instead. The version read omits `from-tag` from a
`delete`, which Pomona took as "delete the whole call". So the `delete` for a losing fork or a rejected re-INVITE ended a live call. The
sender is now inferred from `to-tag`, a pending re-INVITE or the party that all forks share. The module also fails on `via-branch=auto`,
which the docs had recommended.

Reading the front end against call flows with early dialogs found more:

| Flow | Was | Now |
|---|---|---|
| 183, UPDATE from the callee, 200 with the 183's SDP | An error, so the proxy forwarded the callee's own address. A test asserted that error | Rewritten from the current leg |
| A second fork answers after an UPDATE to the first | Negotiated against the UPDATE's offer | The first offer is kept |
| Serial forking after early media, and the last target fails | Taken as a rejected re-INVITE, so the call stayed until its timeout | Deleted |
| An answer without `a=rtpmap` for `telephone-event` | No digits | The offer's definition applies |
| Opus transcoded to PCMU | The callee was offered events at 48 kHz only | Also at 8 kHz |
| `rtpp-flags` | Ignored, with its codec and SRTP options | Read |
| An answer in a PRACK | Not passed to the relay by the example configuration | Passed |

Hold, one-sided rtcp-mux, unequal payload types, a 13 KB offer and retransmissions across takeovers passed unchanged, with audio, on
both networks.

## Final responses, multipart bodies and PRACK

A second reading against call flows found eight defects. Each was reproduced by a failing test first, six of them through Kamailio 5.6.3.

| Flow | Was | Now |
|---|---|---|
| Multipart body | `has_body("application/sdp")` is false, so the SDP bypassed the relay | `sdp_content("1")` |
| Two forks send 200, and one gets a BYE | The call was deleted | `final` marks confirmed dialogs, and the BYE connects the other |
| Two reliable 183s, then a 200 without SDP | The loser stayed connected | `query` with `final` |
| Late offer | Lost `emergency` and the other flags; a refusal bypassed the relay | Same flags; port 0 after a refusal |
| Silent early media | Reaped after the idle timeout | `provisional` sets `Call.is_ringing` |
| Offer in a PRACK | Sent as an answer, and its 200 was not rewritten | The proxy remembers which dialogs have an offer in a 1xx |
| A CANCEL crosses a re-INVITE's 200 | The answer counted as a repeat | The offer is kept for an answer with its via-branch |
| A new fork names a detached leg's endpoint | No audio | A dialog's first answer claims the endpoint |

Options that were not built:

- One flag. Without `provisional`, "no `final` yet" would give every call of an unchanged proxy the hold timeout.
- Replaying the stored SDP for a 200 without one. The module needs `read_sdp_pv` for that, which then applies to every command and
  replaces a whole multipart body. A `delete` with a flag would end the call on an older relay; a `query` is harmless there.
- Restoring a confirmed fork unconditionally, or within a time limit. If its BYE's `delete` was lost, its port may be another call's. The
  update now yields to the holder. A test showed that the existing restoration by via-branch could detach a newer call too.

Erasing the loser was not enough: its retransmitted 200 would create the fork again and take the media. Deleted tags are remembered.

## Speed

The target is 23,000 offer + answer + delete cycles per second. I guessed that one thread would nearly do it.
`build/bin/front_end_benchmark --benchmark_filter=ng_calls/256` uses the production rule table on its own thread, without
replication or a network. The variants ran alternately **on a busy machine** (load average 37 to 47 on 32 vCPUs). Each row
adds one change to the row above.

| Variant | Front-end CPU per cycle, us | Cycles/s |
|---|---|---|
| One thread | 96, 89, 93 | 9,200, 10,500, 10,200 |
| One memory block for the statistics reply | 88, 80, 90 | 10,000, 11,800, 9,900 |
| Three threads, selected by call-id | 99, 96, 104 | 20,100, 20,100, 17,900 |
| jemalloc, which `pomona` links (here preloaded) | 58, 57, 64 | 36,900, 38,400, 32,900 |

`perf` put 29% of the first variant in glibc's allocator and 24% in context switches; no parser or SDP function reached
2%. Protobuf messages are allocated on one thread and freed on another. The allocator alone, on the first variant at
load 60: glibc 98, 98, 95 us; mimalloc 88, 90, 60; jemalloc 76, 50, 57. Not tried: handing the control thread a
serialized call, which would remove most of those frees.

## Fuzzing

Three fuzzers aborted within 1,000 inputs, inside fmt's `{:?}` on invalid UTF-8. I suspected fmt 9.1, but it formatted
two million random strings correctly. Debian's `libspdlog.so` exports its own, faulty instantiation of fmt's formatter,
and the dynamic linker prefers it when it is loaded first and the program has no copy of its own. A five-line program
aborts with `-lspdlog -lfmt` and passes with `-lfmt -lspdlog`. With libfmt loaded first, 40 s of each fuzzer found nothing.

## SIPp with 3,000 calls

One run of `tests/system/sip_load.py --calls 3000` on a shared 32-vCPU guest. The worst gap on any of 6,000 streams was 25 ms when the active was killed, 28 ms when the next
one was paused for 3 s, and 46 ms when an rtpengine and its agent were killed.
