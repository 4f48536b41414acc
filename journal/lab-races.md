# Three defects of the lab that failed tests now and then

| Test | Cause | Evidence |
|---|---|---|
| `test_acknowledged_changes_survive_in_the_witnesses` | `pomona-lab fault restart` returned up to 200 ms before `cluster.json` had the new PID | The test found no running relay. It now asserts the new PID |
| `test_stalled_switch_delivers_nothing_to_reused_endpoints[xdp]` | The bridge read the clock once for a batch of delayed frames, and a pause inside the batch delivered the rest 300 ms late | One misdelivery in 50 pauses; none in 150 with a deadline for each frame |
| `power_loss_of_all_voters` | After a start from disk, a leg is silent until its SBC sends. A scaled stream sends every 200 ms, but the checker measured the outage on full-rate streams. A digit in between counted as lost outside every outage | With an interval of 500 ms and ten times the digits: 48, 51 and 61 violations before, and none after the checker added the stream's interval |

For the third, ten times the digits alone gave no failure in three runs, and I nearly dropped the right explanation. The measured outage includes the
timestamp lead of about 160 ms, which covers most of the 200 ms.
