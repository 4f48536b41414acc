# The load generator and checker

All figures are from a 32-core VM that was shared with compilers and other runs (load average 20 to 90). They show
relative costs, not the best case.

## The problem

The lab must generate and check 24 M packets/s in each role on about 12 cores, which is 250 ns per packet including the
kernel. It must measure the worst gap on any one stream, across engines that die silently, and excuse only sender
silence and injected loss.

## Where the evidence lives

An engine's gap ends on another engine, and begins with the last packet that the killed one received.

- **Collect records over the control channel just before the kill.** This was the lab's first interface. It was dropped
  before it was built: the time between collection and kill would be added to every measured gap.
- **Log every packet.** Not built: 24 M records/s.
- **Chosen: a leg's live state is its record**, in a memory-mapped file on tmpfs. The packet path writes nothing extra,
  and SIGSTOP or SIGKILL loses at most the last 100 ms of rate and latency samples. Only unusual packets append a record.
  The receivers know nothing of faults; the verdict joins the records with the timeline afterwards.

**Wrong guess: gaps are rare.** When the cluster collapsed under `bridged_full_rate` on the saturated machine, every
stream lost packets continually. The records reached 8.4 GB, and the verdict used 22 GB and had not finished after
two minutes. Gap records now have a rate limit per thread. The excess is kept as totals and judged by the strictest limit
in force, so the limit can fail a run but not pass one. The collapse has not been rerun with the limit; a unit test covers it.

## Telling silence from loss

The relay rewrites sequence numbers, so the tag has its own packet index. With one sender, the index step and the send
times give the silence exactly. Across a re-pin nobody sends, and the verdict must know whether the dead engine would have
been talking. So talkspurts and digits are a hash of the stream and the lab time, which every party can compute. The same
schedule lets the receiver match a 4-byte telephone event, which has no room for a tag, against the digits sent.

**Failed: a random phase per sender**, with a lost packet's due time estimated as the previous send time plus one interval.
Two tests with silence each gave one false deadline miss, on 120 and 100 streams: near the end of a talkspurt the estimate
fell into the next one. The phase is now part of the schedule, and both tests pass unchanged.

## Races that are not violations

- A segment thread can deliver a frame that passed the guard just before an announcement after frames of the new epoch. A
  plain "older epoch after newer" rule would count it; a plain grace period would hide a zombie's first 50 ms. The rule
  also uses the tag's send time and the order on the stream itself. This excuse was later removed: see
  [wider-faults.md](wider-faults.md).
- A media thread can read a packet after an acknowledgment that the packet preceded. A replaced leg therefore stays valid
  until the receive queue has been seen empty.
- A packet that `impair` reorders is still the next one if it is a stream's first. This gave 3 false misses of a 50 ms
  bound in a 400-call run with 2% reordering, and none once its injected delay was subtracted.

Not excused: a starved segment that delivered 650 ms old frames after the teardown was acknowledged. The checker counted
1,900 misdelivered packets, rightly.

## Cost per packet

A timing wheel with 1 ms ticks yields a vector of due legs, so their state can be prefetched. Checking an ordinary packet
touches one cache line of checker state. `traffic_benchmark`, in memory, ns per packet, range of three alternating runs:

| Legs per thread | Prefetch | SBC send | SBC check | Engine send | Engine check |
|---|---|---|---|---|---|
| 6,000 | no | 38-193 | 51-251 | 54-229 | 44-242 |
| 6,000 | yes | 19-30 | 30-47 | 23-38 | 25-40 |
| 30,000 | no | 164-234 | 285-445 | 233-299 | 254-387 |
| 30,000 | yes | 37-42 | 55-66 | 46-54 | 96-118 |

Without prefetching, cache misses alone exceed the budget. On the segment port, at about 16 M packets/s
(`bridged_full_rate`, which the machine could not sustain), the SBCs' media threads used 3.2 cores and the engines' 4.8,
kernel included. In a passing run of `pocatel_full_rate` (12.0 M packets/s) they used 2.6 and 3.7. The budget at
24 M packets/s has not been confirmed.

## Signaling

Responses on a pipelined connection keep their order, and a teardown's takes the drain interval, so setups, teardowns and
duplicates have separate connections. Under `setup_rate`:

- Waking every 100 µs, and waking a media thread for each command, cost the signaling threads 1.38 cores. With 1 ms
  batches at that rate and a wake-up only for a leg's start, 0.65 (one run each; the two changes were not measured apart).
- A 503 to a teardown was first treated as a wrong response (8,313 in one run). It is now repeated.
- When the relay fell behind, outstanding requests used up the SBC's ports, and the report blamed the machine for 54%
  late setups. Those now count as unanswered requests.
