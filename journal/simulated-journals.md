# Simulating the journals

## Problem

The merge needed a checker full of excuses. A call was given up if its engine and the listed relays had died, a stream could take any counters after a merge,
a deleted call could return, and reads could be refused while an engine was missing. Now that every listed voter journals the log, all of these are wrong answers.
The simulation also had to run 10,000 seeds in one go, and one abort or endless loop ended the run without naming its seed.

## What may be lost

| Source of the verdict | Objection |
|---|---|
| The relay's own `may_lack_changes` | It excuses a relay that starts from a disk copy too early, which is the main fault to look for |
| Replaying each disk copy, and excusing what it lacks | It uses the code under test, and excuses a copy that is never synced |
| The faults and the sync times (chosen) | It needs the view's list of journals, so it also checks that this is a quorum |

The simulation knows which runtime files its faults have destroyed, and when each listed voter last synced. While one listed file is intact it excuses nothing, also after a
founding or `ctl recover`. Otherwise it excuses only what was acknowledged after the last sync. A voter that discards an untouched journal fails the seed.

Three limits remain after a start from disk. Each has two histories that leave the same files, and need opposite results.

- **The counters of a leg whose mapping changed after the last sync.** In one history the source restarted just before the power failed, and in the other it did not.
  Only a sync before the first packet of each new source would tell them apart, and a slow disk would then stop the audio.
- **A delayed copy of a request whose effect was lost** is identical to the first arrival of that request.
- **A wall clock that steps across the boot.** A longer outage and a clock that is ahead look the same, so timestamps are off by that step. The simulation draws 20 ms.

My first tracker was wrong in three ways, each found within 2,000 seeds. It expected a single voter to keep its acknowledged calls on a restored disk. It counted the journal of a witness
that the founder's configuration no longer named. And it did not see that a relay cannot ask a listed witness which its configuration omits.

## Speed

The goal was a seed that is several times cheaper. **It is missed.** In a profile of 16 seeds, no function had over 6%:

| Part | Share |
|---|---|
| Heartbeats: the coordinator, protobuf and their tags | about 45% |
| The simulation's scheduler, network and checker | 16% |
| The control threads | 13% |
| The workers | 9% |
| The engines | 7% |

jemalloc has 12%, spread over those. Each step below adds to the previous one; the figures are CPU seconds for seeds 1 to 6, in two runs on a busy machine.

| Version | Runs | Kept |
|---|---|---|
| Before | 4.08, 3.95 | |
| A heap instead of a multimap of tasks, processes instead of threads, fewer copies, and a protobuf arena for heartbeats | 3.85, 3.90 | All but the arena |
| Static libprotobuf | 3.81, 3.54 | No |
| Free lists instead of jemalloc | 3.60, 3.40 | No |

Fewer heartbeats would be several times faster, but would test other timers than the shipped ones. Profile-guided optimization was not tried, because its two full builds cost more than it could save in one run.

## Faults that had nothing to do with the merge

Of 4,000 seeds before the journals, four failed, two of them in the merge. 1,500 seeds with only switchovers failed 14 times.

| Symptom | Seeds | Cause | Fix |
|---|---|---|---|
| A switchover loses a packet | 7 of the 14 | The final report and the last commit crossed. A report under another revision was dropped, and a later mapping erased it, so the successor started above the window and did not wait for reordered packets | The last packet is a fact under any mapping that was proposed before it |
| The same, in a call's first 40 ms | 4 | The successor compared forwarded packets with its inherited bound as if it had sent that | It compares with what is known to be sent |
| The same, within a digit | 3 | Reordered audio replaced the anchor before the successor had mapped the digit | A waiting packet of an inherited digit commits its timestamp. One of the three remains, in which the audio arrives first |
| A request is refused 300 ms after a link has returned | 1 of 4,000 | An ARP request that the link check had made unnecessary postponed the next by a whole interval, so an engine stayed unresolved for up to 500 ms | The interval counts from the request that was sent |
| A digit is lost after an equal one of which only the end arrived | A sweep in a unit test | Its own end was taken for a repetition of that end, at pauses below 60 ms | A key with its own start does not continue an ended digit |

The third fix first committed the timestamp of any waiting digit. One whose start was lost then ended up behind the reordered audio that preceded it, in 1 of 500 seeds.
It now applies only to a digit that the stream has reached. 2,000 seeds with only switchovers then failed twice.

## What the seeds found with journals

| Commit | Draws | Seeds, about | Failed |
|---|---|---|---|
| `2bc3ee2` | Journals | 1,900 | 4, all in the tracker |
| `16b182a` | Shutdowns too | 3,500 | 7 |
| `0799aa5` | Claims too | 1,400 | 0 |
| `56b0a28` | Direct calls too | 4,700 | 19 |
| `c93df77` | The same | 10,000 | 10 |

No seed lost a call that the rule above protects.

| Symptom | Cause | Fix |
|---|---|---|
| A deleted call is listed | An active with a full tmpfs refused a setup without logging that, so a copy of the offer succeeded on its successor | The refusal is logged |
| Epoch 1 is used twice | A voter with a torn vote founded a group while its journal was loading | It does not serve in an epoch that a journal has |
| Requests are refused after the media link has returned | The guard had missed the announcements, and the next was up to 1 s away | A link that returns causes an announcement |
| A retransmitted offer gets a plain error | It found its original's tentative call, and was refused as an update | It reads the call again, and is refused as a setup |
| Old audio follows new audio | A successor or a restarted relay played frames that it had held since before its predecessor's last packet. A sender's wrong clock made them look like a restart | It drops them when the switchover begins, or the recovery ends |
| An interleaved digit is lost after an outage | Its start waited as a possible late part of a dropped digit, and its own audio overtook it | It does not wait for an ended digit that this relay has not sent |
| A stale leg sends after a start from disk | A re-INVITE confirmed a leg whose claim was pending | It stays mute |
| A gap exceeds its bound by under 1 ms | The checker allowed a bridged call's drain no jitter, and a successor no wait within a digit | The bounds name those |

Direct calls exposed the old audio because their senders go on during an outage, and keep their SSRC across a change of the pin. I first dropped the first 45 ms of every stream that the relay times, at
each takeover. That cost such a stream two packets per crash and was not needed: a delayed packet goes to the previous active's host, so only a restart on that host receives it.

A run with free lists instead of jemalloc crashed in 17 of 2,000 seeds. They were not thread-safe, and a journal had meanwhile begun to load on several threads.

## The ten seeds of `c93df77`

None lost a call.

| Seeds | Symptom | State |
|---|---|---|
| 5375 | After a start from disk, the revert of a tentative setup attached a leg again, which sent to another call | Fixed, as is the same for a reverted update |
| 7774, 8318, 9007 | A relay that lists no other voter repeats an epoch after its disk is erased or restored | The checker permits it if no founder has a file that records the epoch |
| 8035, 6365, 6433, 9449 | A digit is late, lost or behind the audio; a switchover loses one packet | [Fixed](continuing-sources.md) |
| 5333, 8499 | A packet of a bridged call is sent late or twice after a switchover whose final report is lost | [Open](continuing-sources.md#not-fixed) |

No design avoids the repeated epoch. An erased disk is identical to a new one, and a backup that is restored twice gives the same files twice. A random skip would only make the repetition rarer, and could step back.

No seed found one real loss, because the tracker excused it: a founding named only the configured voters, and so ignored the journal of one that was being removed. That could be the only intact one.
The founders now include every voter of the latest view, and `FoundingTakesTheLogOfAVoterThatIsBeingRemoved` tests it.

**The plan was to adopt the journals only once 10,000 seeds pass, and that was not met.** We adopted them because the merge failed at the same rate, 4 of 4,000 seeds, with fewer kinds of faults
and more excuses, and because it had known ways to lose acknowledged calls, which are now ordinary tests.

## What still fails

**The goal of 10,000 passing seeds is missed: of seeds 50,001 to 60,000, six fail.** None loses a call, misdelivers a packet, or loses or doubles a digit.
The first 3,000 ran on `0d50744`, and the rest on `8663bae`, which changes only code that the simulation does not run. The 911 seeds of CI pass on both.

| Seeds | Symptom | Cause |
|---|---|---|
| 53208, 57106, 59669 | One old packet of a bridged call follows newer audio | The successor in a switchover [lacks the final report](continuing-sources.md#not-fixed) |
| 57576 | One packet is sent twice | A duplicate from a slow clock arrives while the anchor that corrects that clock is being committed, and counts as a restart |
| 56164 | A gap of 5.3 ms exceeds its bound | A switchover for a lossy link ends just after the faults have |
| 57420 | A gap of 3.02 ms exceeds its bound | A digit's anchor is committed during a change of the voters |

| Earlier code | Seeds | Failed |
|---|---|---|
| `29b58a5` | About 1,700 | 4, [all fixed](continuing-sources.md) |
| With those fixes | 1,500 | 0 |
| `7b8e738` | 1,500 | 2. One lacked the final report. In the other, the refusal of a retransmitted ng command omitted the cause, which is fixed |
