# Fault tests had become less strict than in release 0.1.0

**Found** by a review of the tests' changes since that release.

**Cause.** New episodes, faults and ng calls shared the same 200 seeds with the old ones. Exemptions for new behavior applied
to more cases than needed them.

| Check | Now |
|---|---|
| The gap of a drain | One ptime, which shows [an open bug](drain-during-a-digit.md) |
| 10 ms for early audio after a digit | Only for irregular senders |
| Old episodes, old faults, guarded runs and HTTP calls | 200 more seeds with `--http-only`, and 200 with `--basic-faults` as well |
| A refused read, update or teardown | Only for a missing engine, in a chaotic episode or an outage of the audit that may refuse all setups |
| An unknown SSRC | Only until an ng call's first packet or read |
| Packets after an ng delete | Only for the drain interval |
| A new stream for a retried setup after a merge | Only in a chaotic episode |
| Reaping the call of an unreachable SBC | Only after the idle timeout without a packet |
| A relay's own MAC in the audit | Only in probes and after a switchover, and one per epoch |
| A late effect of a refused HTTP setup | Not because of an attempt whose connection was refused |
| `call_failed` and `engine_error` | `CallFailureTest` checks both |

A second review found these:

| Check | Now |
|---|---|
| A refusal for a missing engine in a chaotic episode | `EngineOutageTracker` must have seen the fault: an engine that a merge could not reach and that has not been back for 300 ms, or a recent fault between every engine and a recent active. A fault of the relay itself excuses 300 ms |
| The quota of an rtpengine without ports | Asserted at once, as in the release, instead of within 10 s |
| The deployment test | Kills the active behind the guard again |
| The stalled recording disk | Must fail. The volume is frozen before the audio starts |
| `TranscoderTest::start_bridge` | Fails if the setup's packets do not arrive; it had ignored that timeout |

**Cost.** Two to five minutes of CPU time for the 400 seeds.
