# Replication

## Problem

Commit up to 50,000 entries/s, some of several megabytes, on every standby. Connections can lose a suffix or be replaced
while old messages still arrive. The active applies an entry before it commits, because the next command depends on it.

## Decisions

These were settled by reasoning; the alternatives were not built.

- **Sessions instead of a consistency check in every message.** A late "snapshot begins" from a replaced connection would
  empty a standby that is listed and may take over. Each probe opens a numbered session, and a follower handles only the
  newest one, in sequence. Every reply supersedes the earlier ones, so reconnecting needs no retransmission timer.
- **A term is the epoch and the active's incarnation.** An emptied etcd can issue epoch 1 twice, and two unrelated logs
  would then match on (epoch, index).
- **No undo log.** A deposed active that applied an entry which its successor lacks takes a snapshot. If the successor has
  them all, the logs match and it rejoins without one.
- **A follower is confirmed only once its snapshot is committed.** A snapshot may contain uncommitted entries. If a
  follower were listed at once, another standby without those entries could take over, and would have to reset it while
  it was listed.
- **Lag is the age of the oldest unconfirmed entry**, not a count, because entries differ in size by four orders of
  magnitude and it is the delay that callers notice.

## Cost

`replication_benchmark` runs an active and two standbys on one thread, without a network, and compares every applied
entry. Three runs on a busy machine, for all three replicas together:

| Entry size, entries per batch | Time per batch | Entries/s |
|---|---|---|
| 200 B, 1 | 3.4 to 5.1 µs | 197,000 to 292,000 |
| 200 B, 64 | 54 to 69 µs | 0.94 M to 1.2 M |
| 2 MiB, 1 | 4.5 to 5.2 ms | 196 to 220 |

50,000 unbatched entries/s would take a quarter of a core over three machines, so protobuf and its copies stay. Large
entries have headroom: each is copied twice per follower on the active. If re-pin latency comes to matter at the
millisecond level, that is the first thing to remove.
