# The engine's media thread

The thread wakes once per millisecond and handles whatever has arrived, instead of waking for each packet. It applies at
most 128 session changes between two receive passes, so that a re-pin of thousands of calls does not delay a probe reply.

In `pocatel_full_rate`, the media threads of 20 reference engines used 4.9 cores to receive 6 M and send 6 M packets/s. A
profile put 40% of that in the functions that find a packet's session: the pin token's hash table entry, then the session
array. A session gets one packet per 20 ms and engines share cores, so both are cache misses.

Cores used by the media threads of 4 engines with 6,000 calls each, in alternating runs on a busy machine (load average 36
to 53 on 32 cores):

| Version | Cores |
|---|---|
| Before | 0.87 / 0.89 / 0.87 |
| Prefetch the session array for the whole batch | 0.77 / 0.87 / 0.83 |
| Also prefetch the hash table for the whole batch | 0.65 / 0.65 / 0.78 |

## Many lightly loaded engines

In one run of `fleet` (load average 70, so the verdict was inconclusive), the 160 engines used 8.6 cores in their media
threads, at a 3 ms tick, and 6.1 in their other threads. The profile's largest entry was the scheduler's, so the cost is
wake-ups and not packets. By calculation, a control thread wakes for some 200 session batches, 60 `Demand` messages and
70 keepalive events per second. [fleet.md](fleet.md) continues from here.
