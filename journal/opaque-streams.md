# Opaque streams

## The problem

Release 0.2.0 refused T.38 and SRTP, answered text, video and further audio with port 0, and removed optional keys. Of the 16 exchanges of RFC 4317 it got 4 right, and rtpengine 15.
All 16 now give their streams (`tests/ng/rfc4317_test.cpp`). One of them has no `m=` line at all.

## Where further streams are kept

| Option | Objection |
|---|---|
| A rule per stream | A re-INVITE would change several rules, and would need its own atomicity, undo record and idle check |
| Streams inside a leg | Slots, claims, detachment and the flow table all work per leg, and each would need a second index |
| All legs in `Call.legs` | Engines get that message as it is, and those of 0.2.0 refuse more than two legs |
| Further pairs in `Call.extra_legs`, and one flat list in the rule | Chosen. Claims within and between groups needed only longer arrays |

**A rule never loses a leg.** Releasing a removed stream's slots would let the revert of that update fail for lack of ports, or return other ones. So a description may have fewer legs than its rule, and a removed stream holds two
slots until the call ends.

## Forwarding

An opaque leg uses the queue of direct calls. Its outbound flow has no token, so its frames leave the RTP path in the existing branch for a stale token. The inbound path tests one more bit in a cache line that it has already loaded.

An extra pair cannot use the call's token, which changes with each re-pin and is absent while the call is unpinned. `Rule` has no room for another, so the pair's two unused SSRCs are its token. The first pair gets a new direct token
whenever it becomes or stops being opaque, so that a queued fax datagram is never parsed as RTP.

The kernel does not forward these streams. That needs a second BPF path for payloads without an RTP header, and was not tried.

**Wrong guess:** that the `Stream` of an opaque leg is inert. It still proposes the checkpoint of a silent stream, which the controller would have ignored for good under the empty token.

## Which line gets which pair

Assigning pairs from each offer alone needs no state, but moves the video to another port when the audio is removed. Each leg therefore records its `m=` line. Only new plain audio displaces a stream, because only the first pair can reach an engine.

**Optional SRTP** (`a=crypto` on `RTP/AVP`) could lose its keys as before, which keeps every service available and leaves the call unencrypted. It now keeps them unless the offer asks for a service. The price is that a later
`start recording` fails; `SDES=off` chooses the old behavior.

A recorded call declines a second audio stream. Otherwise the answer could accept only that one, as in section 2.6 of RFC 4317, and the recording would be silent with no error.

The SDP fuzzer found within 7,000 runs that `a=rtcp-mux` at the session level applied to an opaque stream, although the other side never got it.

## Cost for plain calls

The machine had a load of 80 to 120 on 32 cores, so alternating runs differed by a factor of two. The two builds therefore ran at the same time, on one core for the first two rows.

| | Before | After |
|---|---|---|
| `setup_benchmark`, CPU seconds for 120,000 calls and 500,000 setups | 8.60 / 8.84 / 8.69 | 8.78 / 8.95 / 8.90 |
| `front_end_benchmark`, µs per ng call | 85.5 / 91.2 / 89.0 | 88.9 / 92.8 / 89.6 |
| `forwarding_benchmark`, ns per packet | 73 / 47 / 70 / 69 / 68 | 58 / 69 / 66 / 60 / 49 |
| Peak memory of `setup_benchmark`, MB | 285.3 / 284.6 / 284.7 | 285.7 / 284.4 / 285.1 |

A setup thus costs about 2% more. The second build also had a few unrelated commits. The sizes of `Rule` and of a worker's `Leg` have not changed.

## The fax test

Ten pages take 56 s in real time, mostly for T.30's handshakes, so the terminals' clock runs three times as fast. That triples each gap too. Without a network, a gap of 500 ms at that speed was placed at 69 points of the transfer,
and all pages arrived each time.

**Wrong guess:** that baresip's `failed to decrypt RTCP packet with 16 bytes` came from the relay. Two baresips that are connected directly log it too.
