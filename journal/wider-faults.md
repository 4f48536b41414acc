# Making the lab see lost calls and irregular streams

All runs used the segment over shared memory, on a 32-core VM that was shared with compilers (load average 25 to 165), with five to
eight small labs on eight cores. Gaps are therefore upper bounds.

## The problem

The lab passed fba855c, yet independent clients lost every call within minutes. Generated loss stopped at 2%, faults always hit both
networks, the relays ran with a guard that is off by default, and the streams were perfectly regular. The checker also had excuses
that could hide a real fault.

## The scenarios, before and after

`scenarios/faults` has one file per sequence, with 400 calls. The seed moves the crash inside the critical window. Each cell is runs that
passed the whole verdict. "Merge alone" is the code just before the voters, which stores rules on engines but still elects through etcd.

| Scenario | fba855c | fba855c with `media.guard` | Merge alone | Merge, voters and links over both networks | Its worst gap: median, maximum |
|---|---|---|---|---|---|
| `lossy_control_link_then_crash` | 11 of 15 | 13 of 15 | 11 of 12 | 100 of 100 | 33, 236 ms |
| `control_outage_then_crash` | 0 of 15 | 0 of 15 | 0 of 12 | 90 of 100 | 41, 88 ms |
| `short_control_outage_then_crash` | 1 of 15 | 1 of 15 | 0 of 12 | 99 of 100 | 28, 159 ms |
| `paused_standbys_then_crash` | 0 of 15 | 0 of 15 | 0 of 12 | 100 of 100 | 198, 245 ms |
| `crash_while_only_standby_restarts` | 12 of 15 | not run | 9 of 12 | 100 of 100 | 26, 321 ms |
| `restart_of_all_relays` (down for 1 s) | 0 of 15 | 0 of 15 | 12 of 12 | 18 of 18 | 1,268, 1,357 ms |
| `restart_of_two_relays_after_loss_of_all` | 0 of 15 | 0 of 15 | 0 of 12 | 17 of 18 | 1,263, 2,066 ms |
| `crash_with_etcd_leader` | 7 of 15 | 8 of 15 | 4 of 12 | 18 of 18 | 22, 25 ms |
| `crash_without_etcd_quorum` | 0 of 15 | 0 of 15 | 0 of 12 | 18 of 18 | 22, 26 ms |
| `control_outage` | 0 of 15 | 0 of 15 | 0 of 12 | 18 of 18 | 24, 39 ms |

The runs of 100 are at 2b6ac09, and those of 18 at 0ad69d4. On fba855c, the calls were erased in each failed run in which the crashed
relay returned; where it stayed down, audio did not come back. With voters but control links on one network, the three control outage
scenarios passed 3 of 18 runs. No run of the last two designs lost a call. A control outage of 60 s passed two runs with gaps up to 42 ms;
a third was inconclusive, because the lab itself stalled.

The failures of the final design:

- **Eleven runs lost one to three packets per stream during a control outage.** Each had a takeover that no fault
  caused. The segment is then the only path for votes, so the likely cause is a stall of its thread for longer than the lease.
- **A restarted relay took 0.3 to 0.9 s to reach its first log line.** Two separate labs' relays were released within 0.1 ms of each
  other, so they waited for one kernel lock. Listing interfaces, as the relay does at start-up, took up to 580 ms while other tests
  created namespaces.

An earlier set of the same 500 runs, at 0ad69d4 with eight labs at once and a load average of about 150, passed 68, 41, 70, 89 and 97. It lost
no call either. One gap exceeded 500 ms (507 ms, after such a slow start). The failures that were read were false re-pins and takeovers, or stalls of the lab.

## Excuses that the checker lost

| Excuse | Now |
|---|---|
| `max_recovery_ms = 0` meant only "no gap above 100 ms" | No packet may be lost. The first version failed on calls whose first packet raced with their rule, which no fault causes, so a call's first 100 ms are exempt |
| A relay that never rejoined went unnoticed | `late_standbys`. It needs the relays' status, because with one standby left no SBC can tell |
| Old-epoch packets were excused for 50 ms | Removed. The segment has since gained a barrier at each change of epoch, and no run has needed the excuse |
| Lost digits were excused on every affected stream | Each digit is recorded at both ends, and only one that overlaps the outage is excused |

A digit replaces the audio, so its own stream cannot show when an outage ended. The deadline would excuse 500 ms for an outage of 25. The
outage is therefore measured over all full-rate streams. An engine session also used to send no digit for 500 ms, which kept digits
away from every re-pin.

Measuring the gap by timestamp raised the takeover gaps of `pocatel_full_rate` to 202 ms, with a lead of 172 ms, before the
standbys got stream positions. Afterwards `failure_matrix` had leads of at most 13 ms and steps of at most 21.

## Random schedules

With the wider faults but regular streams, 72 of 72 single incidents without a control network fault passed. Of 120 further runs, 107 passed.
Seven failures coincided with stalls of the lab. Four were handovers under uniform control loss, which gain nothing and were
then fixed. One was a checker error, and one gap of 121 ms without loss did not recur in 12 runs.

Irregular streams found more:

| Relay | Schedules passed, 1,000 calls | Causes |
|---|---|---|
| First version with irregular streams | 12 of 24 | A slow clock was corrected in one step of 300 ms. The first packet after a takeover was lost if its stream had stepped back. A switchover lost reordered packets. Control loss caused re-pins |
| With first-packet checks and exact positions | 14 of 24 | Steps of 105 to 150 ms. A stream that had shown reordering still waited only 10 ms |
| 2b6ac09 | 40 of 50 | Five lost one to three packets, in mixes with reordering. Three had steps of 102 to 149 ms, in mixes with a slow clock. Two had takeovers that no fault caused |

None of these lost a call, misdelivered a packet, changed a digit or broke P4.

The checker had three errors of its own. A reordered packet that was a new engine's first counted as 65,447 losses. An SBC's own
reordering counted as a gap at the engine. Under 68% loss, injected losses were not excused if no packet of the new session ever arrived.

## The fleet on one machine

`pocatel` and `herd` pass, but `fleet` stopped passing on 32 cores. It passed before the merge, the voters and the position reports, with the
busiest active at 0.92 cores. Afterwards that relay used 1.5 to 1.7 cores, and two runs lost 7.7% and 20% of the packets. Its one worker
also reports the positions of 330,000 legs, which is the suspected cause; no profile confirmed it.

The lab now gives a relay one worker per 160,000 legs, and turns busy polling off again when several groups share few cores. One run with both
changes lost 6e-8 of the packets, but still had 1,249 gaps above 100 ms and two missed deadlines. A second `fleet` lab ran on the same
cores by mistake, so that run shows neither a pass nor a failure. The two
changes were not measured separately. No run lost a call.

## The fleet after those changes

At c015edd, alone on an idle 32-vCPU machine with under 1% of steal time, `fleet.toml` failed with all three seeds; docs/scaling.md has
the figures. So more workers were not the whole fix. Seeds 2 and 3 lose almost nothing, but the setup p50 is 8 ms, and the sampled violations include new calls whose
first audio is over 200 ms late. That points at the control thread or the engines' receipts, as does the p99 of `setup_rate`. Neither has been profiled here.
Seed 1 collapsed from 8.3 s on, with two unplanned takeovers. At 534f465 the scenario passed five runs of six.

`bridged_full_rate` has regressed too: 19.3 M packets/s on 6.7 relay cores in one inconclusive run, against 24.0 M on 4.9 to 5.1.
