# Code review

The modules were written in parallel, so the expected defects were at their boundaries: logic written twice,
dependencies in the wrong direction, and interfaces that only one side implements.

## Method

I read the C++ of `src/`, `lab/` and `tests/support`, and most of `benchmarks/`, as of commit 4c0ec30. The other tests
and the Python were only scanned by script: for unused names, long functions, tests without an assertion and repeated
helpers. The optimizations that landed after that commit were not read.

A token-based duplicate detector reported 57 pairs, 55 of them alike in shape only, mostly in file headers and
lists of members. It reported none of the duplicates below, which were too short for it or differently spelled.

## Bugs

| Bug | Effect | Why no test failed |
|---|---|---|
| The engine library declared `handle_unmatched_packet` and never called it | The lab could not count a packet that reached an engine without the call. Its other three checks for a wrong engine did work | The verdict's tests call the recorder directly |
| The data plane and the port each exported `pomona_dropped_packets_total{reason="transmit_overflow"}` | One scrape had two samples of one series | `promtool check metrics` accepts a repeated series |
| `10.0.0.0/24` and `10.0.0.1/24` counted as different SBC prefixes | Two groups could claim one network; the order of each relay's file chose the owner | No test repeated a prefix with host bits |
| Only the relay ignored SIGPIPE | Outside systemd, the agent or the guard would end with the reader of its log | Each daemon had its own signal code |
| The lab read `--secret-file` by itself | It refused a byte order mark, which the relay accepts | The tests cover the relay's reader |
| Thirteen invariant messages described the failure | "invariant violated: index is outside the retained log" says the opposite of what happened | Nothing reads them |

The first four now have tests. The first was the risky one to fix: a check that has never run may accuse a correct
system, because media often reaches an engine just before its session. With it connected, the system tests for faults,
groups and machines passed, as did `pocatel.toml` at scale 0.2, `herd.toml` at 0.1 and one generated scenario.
**Lab results from before this fix did not include that check.**

## Duplicates

| Logic | Now |
|---|---|
| Throwing a `Result`'s error at start-up (12 copies) | `get_value_or_throw` |
| A thread that runs an event loop, and its shutdown (6) | `EventLoop::start_thread` |
| Random identifiers and seeds (7) | `generate_random_integer` |
| Building an ARP reply (3), comparing codec encodings (3) | `make_arp_reply`, `has_same_encoding` |
| The engine protocol's version, TLS purpose and name limit, once at each end | `common/engine_protocol.hpp` |
| Longest-prefix owner, once for admission and once for `GET /v1/groups` | `common/group_prefix.hpp` |
| Child processes, in the lab and the tests | `lab/process` |
| Protobuf endpoints, signal masks, the descriptor limit, seconds, atomic maximum, the tunnel port range, address ranges, allow-lists, the page size, test packet builders | One definition each |

Removed as dead: the API URL in every heartbeat (redirects use the configuration), the `refused_session` anomaly,
`Table::has_errors` and `kParseErrorCount`. Split: the JSON field reader from the call schema, text helpers from
`src/sdp`, and the recovery tests from the coordinator's. `api::EventLoop` became `FrontEndLoop`.

## Dependencies

My first guess was that `src/dataplane`, `src/api` and `src/ng` had upward dependencies, because they include headers of
`src/control`. They do not: those headers hold only the controller's inputs and outputs. The options were:

1. Move the data plane's messages to `src/dataplane`. The controller and both front ends would then depend on the module
   that has the workers and ports.
2. Create a module for messages. It adds a directory and removes no dependency.
3. Keep the direction and enforce the boundary. Chosen.

`tests/layout` reads the order of the directories from `docs/architecture.md`, so the table cannot become stale. It also
limits those modules to four headers of `src/control`, and keeps clocks, threads and sockets out of the state machines.
It passed without a change to the code. The table needed one: it lacked `src/audio` and the lab.

## Left as it is

- The HTTP client, the lab's pipelined client and the test client are three classes. They differ in pooling, pipelining
  and raw writes.
- The segment and the fault proxy each draw impairments. Merging them would change the segment's seeded sequences.
- The audit's Python repeats small helpers of the system tests. It is meant to be independent.
- `src/port/descriptor.hpp` is general and would fit `src/common`. Every user already depends on `src/port`.
- `src/failover` and `src/replication` name times `sent_at` and brace every `if`; the rest writes `send_time`.
- `inject_fault` in the failover tests has 61 lines. It is one table of faults.
- The verdict justifies a refusal by the largest engine, while the relay reserves the largest failure domain. With
  several engines per domain near full load, the verdict could report a correct refusal. I did not loosen it.

# Second review

I read the diff of `src/`, `lab/` and `proto/` from 4c0ec30 to 414fbd9, and every change to an existing test since
b3ab9e1. I had written none of it. New tests, `benchmarks/` and the documents were not read, and nobody else has read
the fixes below.

## Bugs

| Bug | Effect | Fix |
|---|---|---|
| `rtpp-flags=rtpp-flags=...` recursed, and each level copied the rest | One ng datagram from an allowed source could nest about 5,900 levels, and ng commands now run on the control thread. Found by reading; I did not measure the stall | 1fe124b |
| The wait for a commit was added to the elapsed time of new calls too (98e6d4c) | A setup whose commit took 50 ms or more lost the start of its prompt | 39bde62 |
| The wait in a paused engine's socket was not added at all | A re-pinned prompt lagged by that wait | 39bde62 |
| A missing prompt file was only logged, and `GET` showed no refusal by an engine | A silent call looked healthy | 95398fe |
| A run on veth could be scaled without an option, and its report did not say so | A pass at a fraction of the load read as a pass of the scenario | 1d1240b |

For the waits, the relay cannot know the time in the socket, and the engine's clock is not the relay's. So every message
now carries the group time, and the engine follows it with the `ClockTracker` of the standbys. A new call's prompt still
starts late rather than in the middle.

I suspected these and found them correct: the fence after the rings' non-temporal stores, their wake-up handshake and
descriptor generations; the order of anchors between `AnchorQueue` and the deferred proposals; quotas when a planned move
runs later; the clock read that starts a drain; speculative ng reads; and re-entry into an ng shard from the control thread.

## Rolling upgrade

A lab of b3ab9e1 ran 3,000 calls while its restarted relays came back as 1d1240b, from the same configuration files. A
second run used the engines, SBCs and segment of 1d1240b. Each had three relay restarts, three switchovers and two engine
restarts, and the active role moved between the versions in both directions. Every promise held. These are single runs
over UDP. Agents and `pomona guard` were not part of them.

## Changes to tests and checkers

| Commit | Change | Was the old one wrong? | Verdict |
|---|---|---|---|
| 21c8409 | An unanswered request may or may not have taken effect | Yes: it guessed the outcome | Kept. With all requests answered there is one possible state, as before, and outside an outage an unanswered request still fails the audit |
| 662130e | A prompt that is set up in an outage counts from its first packet | Yes: a new call hears the whole prompt, by design | Kept. Its later re-pins are checked as before |
| bddfe5d | A stalled client sends no old packets, rest of a digit, or duplicates older than 20 s | Yes: it could exceed the tombstone lifetime, and blamed the relay for its own timestamps | Kept. A client that does not stall is unchanged |
| 3b4c16e | Other pause ranges, three more checks, four more incidents | No | Kept: stricter |
| c8592f6 | A switchover explains a takeover of its group | Yes, if it named the successor | Kept. It changes a statistic and no verdict |
| 62326d4, 709ff80 | The TAP link and the bridge drop old frames | Yes: the lab's network broke P2's stated bound on delay | Kept. The checkers are unchanged, but no test shows a slower network now |
| a832959, fda67c6 | A re-pin of 12 batches gets 60 ms instead of 15 | Yes: the test's replication window allows one batch per round trip | Kept. The assertion under test, that a setup overtakes, is the same |
| f368eec | Loss in an unrecorded gap excuses a digit | Yes: it took such streams as lossless | Kept. The gaps are still judged, and a test covers both cases |
| 728bd11 | Digit values repeat only after 512 periods | Yes: random values collided | Kept: stricter |
| d394225 | Automatic scale on veth, and default probe timers | The longer timers were a concession | Tightened: the report states the scale |
| 17c70fc | Exit code 3 for an SBC that does not answer during start-up | Its message was | Kept. The run fails either way |
| e8235eb, 6c6cd3c, 9bcf0ad | CPUs and priority of SIPp | Yes: it measured pauses of its own senders | Kept. Rate, calls and limits are unchanged, and the lab has fewer CPUs |
| 6af3f19 | Refusals are judged by the failure domain if the scenario has domains | Yes | Kept: stricter, because a refusal window went |
| ed2e7fe | The simulation has DTMF, RTCP, preemption and long faults | No | Kept. It excuses a sequence step of 3,000 after 20 s without both relay and engine, a request older than 32 s, and delay after a worker's last check. The old faults reached none of these |
| 1a64390 | An expected timestamp step equals the elapsed time | Yes, by one ptime | Kept: still exact |
| 666d727 | A repeated old answer is rewritten instead of refused | The behavior changed | Kept. It still asserts unchanged endpoints |
| 619c5fa | A prompt without a file name is valid | The behavior changed | Kept, with a test of the new behavior |

## Left as it is

- Just after a takeover, a re-pin prefers few engines (60fc722). That suits engines that start sessions quickly. It was
  not measured with slow ones in a group of more than 20,000 calls.
- While an agent is short of ports, its probe takes all free ones once per second, so a new call may move elsewhere.
- Each segment thread reserves a 64 KiB chunk of a ring. With `receive_buffer_mib = 1` and over 16 threads, some get none.
  The lab does not set that.
- The duplicate detector reported two pairs since b3ab9e1, both tests that are alike in shape only. The longest file has
  about 450 lines.

# Third review

I read the diff of `src/`, `lab/` and `proto/` from 414fbd9 to a0d036b, and every change to an existing test in it. I had
written none of it. Each fix has a test, and each bug was reproduced without its fix. Nobody else has read the fixes.

## Bugs

| Bug | Effect | Fix |
|---|---|---|
| Only the queued output bounds one HTTP handler, and `HEAD` queues no body | With a read-only token, one handler could format the metrics about 250 times. On the control thread, its 2 ms budget is checked only between handlers | 18d37c4 |
| Any later session excused the loss of a scaled stream's last packet (bd5eed8) | The checker missed a loss 1 s before or after an unplanned re-pin, which it had reported before | 94c26cf |
| Before its first assignment, a relay's group time is the host's uptime, and a0d036b took that for a stall | No tombstone expired until the group was as old as the host had been, so memory grew with every call. In the lab, an identifier still got 410 after 40 s | 063862a |

I suspected these and found them correct: the handover of a front end's loop between two threads, and its shutdown; re-entry into the
request queue; deletions of two epochs in one message, and their order against sessions and quotas; `add_engine_errors` after a delete; a
fence time before the previous lease has expired; and a stall between the timestamp converter's two clock readings.

## Changes to tests and checkers

| Commit | Change | Was the old one wrong? | Verdict |
|---|---|---|---|
| 25f7010 | A scaled stream's loss within 100 ms of a later takeover is no missed deadline | Yes: it blamed an old fault for a loss that it allowed at full rate | Kept. A late takeover now shows only in the other streams' losses, so a scenario needs full-rate calls or many scaled ones |
| bd5eed8 | The same for a stream's last packet, and for re-pins | Yes | **Tightened**: the re-pin must be within 100 ms of the loss |
| 22b9933 | The same as 25f7010 for a later re-pin | Yes | Kept. Leaving the failed engine and a late session still fail. A relay that re-pins a call only at its first lost packet would pass, but that gap is below 100 ms |
| d6e236d | The simulation accepts `no_capacity` when only the reserve is free | Yes: with 401 of 1,600 units in use, losing the engine of 1,200 would overload the other, so P6 requires the refusal | Kept. Emergency calls and other outcomes are not excused. It reads the engines' load, which lags a teardown by up to 100 ms |
| f15bc63 | The lab's SBC polls around each setup | No, but it measured its own wake-ups too | Kept. All of the relay's time still counts, from the scheduled time. About 0.3 ms of the lower median is this change, so earlier figures do not compare |
| 417cee7 | The peer benchmark removes `SCHED_RR` from the saturated process | Yes: only Pomona had it | Kept. Both now have the same policy, core and formula |
| b62ace7 | The failover simulation applies committed entries | Yes: it omitted a call that `Replica` requires | Kept. No assertion changed |
| 62e0e92 | Test engines have a capacity, equal to their quota | The behavior changed | Kept, with the same expected values and one more test |
| a5ab21e | `poll_loop_test.cpp` is removed | Its feature was | Kept. `poll_loop.cpp` is as it was before both |
| f1b887e, 8a9f4aa | A recovered silence lengthens the crash timeout | The behavior changed | Kept. The tests give both sides of the new timeout, 54 ms instead of 27 |
| 059a037 | The large re-pin tests stall the engine instead of killing it | No | Kept, with the same assertions |
| e8d9afb | The dialog fuzzer accepts a repeated answer whose offer is gone | Yes, since 666d727 | Kept. Such an answer must leave its dialog's ports as they were |
| 9a9e0af, 39bde62, 5f7bab1 | More assertions; one counter split in two | No | Kept: as strict or stricter |
| 9cd7df0, 779c782, 0afeac1, 69bf8bc | The lab's batching, engine priority and clock | They added delay or loss of their own | Kept. No limit changed, but what they gain is not the product's |

## Left as it is

- A page of 1,000 calls is one handler, so it can exceed the 2 ms budget, at most once in 100 ms.
- If the control thread stalls inside an HTTP handler, that API thread's connections wait with it, `/healthz` included.
- After a backward step of the wall clock, a datagram that is older than the step looks newer by that much. Only the lab's segment uses those times.
- The duplicate detector reported one pair since 739c1e2, two file headers. It stopped after 591 of 883 files.

## Reading for what the tests cannot show

The simulation, the audit and the random schedules had nearly stopped finding defects. So five readers who had written none of the code each took one area, and looked only for concrete sequences
that mocked I/O and a lab of minutes do not produce: real SIP flows, NICs, DNS, rtpengine and reinstallation. They reported 25, and a reading of the fixes found 7 more.

| Area | Most serious | Details |
|---|---|---|
| ng and the Kamailio example | A retransmitted 200 answered a pending re-INVITE; a BYE to a losing fork ended the call; multipart bodies were not anchored | [ng.md](ng.md) |
| Agent and prompts | A lost call's audio could reach the call that got its rtpengine port | [agent.md](agent.md) |
| AF_XDP | Old frames left an idle ring; `adopt_mac` needed a promiscuous NIC; a changed interface was never reopened | [af-xdp.md](af-xdp.md) |
| Deployment | The guide left etcd's election timeout at 1 s, which only the lab shortened. Losing the host of the active and etcd's leader then breaks P3 | The guide's test checks the setting, but kills no whole host |
| Guard and DNS | One absent interface left every port unfiltered; a slow name server canceled every new connection to etcd | Both fixed |

Two remain as limits. After a full restart with an empty etcd, only the guard knows the highest epoch, and an operator must reset it. Raising the epoch until probes pass would
do that automatically, but any filter that blocks the virtual IPs would then cause endless epoch changes. And a MAC is adopted for one epoch only.

## The changes after fba855c

A reader who had written none of them read `src/failover`, `src/witness`, `src/ng`, the relay's threads, the multipath links, the cluster secret and the
Kamailio example, and the differences in `src/api` and `src/sdp`, up to e123608.

### Defects

| Defect | Evidence | Fix |
|---|---|---|
| An ng request starved while switchovers came faster than the drain interval. Its reply was ready only after its relay had handed over, so it was forwarded and waited again | 200 switchovers in a row: a 3 s timeout on both networks. 60 did not show it | A switchover starts two drain intervals and 50 ms after the previous one. 200 in a row lost nothing on either network |
| A state file that could not be opened, locked or written ended the witness's process, which may be an agent with calls | `UnusableStateFileAffectsOnlyItsOwnGroup` aborted | That voter is silent until its state is stored. Catching the exception alone would have let the next reply carry an unstored promise |
| A replayed heartbeat extended a dead active's grant, and made a dead relay look alive | No takeover within 16 ms | A grant counts from the receipt of the sender's newest request, which is later than the sending of every older one |

For the first, refusing the second switchover would have made every script retry. Answering at the handover would overtake packets.

Two are open:

- **A merge that finds no copy trusts the wall clock.** A late copy corrects the group time only forward. With wall clocks up to an hour apart, 2 of 60 seeds of
  `chaotic_restart` broke P4, one with a timestamp step of 900 s; `all_relay_restart` passed 60 of 60. A step back would have to precede the merge of the copy,
  and move the deadlines of tombstones and quarantined ports with it.
- A witness answers at a request's source address. Whoever has captured a heartbeat can direct replies, one per replay, at another host.

### Altered tests

The changes to the checkers, the fault generators and the tests of failover, continuity, fencing and the system were read. The names of all tests were compared, to find removed ones.
The replacements in the unit tests of `ng` were checked only by their names and their authors' reasons.

| Change | Verdict |
|---|---|
| A replay could delay a takeover to 30 ms instead of 16 | **Weaker. Restored**, by the fix above |
| The ng switchover test paused after every third switchover | **Weaker**: it avoided the failing case. **Restored** |
| The test that replayed an earlier incarnation's heartbeat was removed | **Weaker. Restored** for requests and replies; it passed without a fix |
| The simulated relays' wall clocks agree within 20 ms | **Narrower.** It hides the first open defect |
| Four tests of split digits allow the first packets of the next digit to be dropped, one of them all but the end packets | **Weaker** by packet count. They now also require both digits and the full duration |
| A simulated drain may leave a gap of 21 ms instead of 20 | Justified: a commit includes an engine's round trip. Two lost packets still fail |
| The simulation has a guard in 20% of its runs instead of 70% | Justified: nothing depends on the guard, and runs without it are harder |
| The simulation excuses a call of which no copy is left, does not know an ng call's SSRC, and allows packets after an ng delete | Justified. It excused the whole table before; ng names no SSRC, and its delete does not wait for the drain |
| Tests of keepalives, `table_lost`, guarded timers, MAC adoption, AF_XDP rings and inline HTTP were removed, and seed 4284 | Justified: those mechanisms are gone, and the seed means another schedule. Takeover limits went from 33 to 16 ms |
| Tests that cut etcd now pause the witnesses; those that cut the control network also drop link datagrams | As strict: the same stall, with the same limits |
| A flapping standby pauses for 60 ms instead of 35 | Justified: a repeated 35 ms stall no longer evicts, which a new test requires |
| Random schedules of the voters allow a merge while a listed relay runs | Justified only because the simulation checks the merge. These schedules no longer detect a needless one |
| An engine's refusal is expected in the response, not in a later event | Justified |
| An idle relay announces one address per second instead of all | Justified. Every address and form is still required |
| The dialog fuzzer lets an answer with an earlier via-branch change nothing | Justified: a unit test requires that |
| The lab's checker subtracts a burst's own hold time, accepts either of two clock rates, and extends a final refusal window to late requests | Justified: each applies only to a scenario that asks for it |
| The lab's checker counts digits one by one, gaps by timestamp, and any trailing frame of an old epoch | Stricter |
| The differential test excuses the whole P3 deadline after a fault, packets overtaken by over 5 ms, and a transcoder's last three packets | Justified by P3 and P4. It cannot show a slow recovery within the deadline |

## The packet path and the agent after fba855c

Another reader who had written none of it read, up to 634ab1a, the XDP and tc programs with their loaders, and `src/dataplane`, `agent`, `audio` and `engine`.
Not read: the segment port, most headers, configuration and start-up, the codecs, the media loop, the frame transport and the quota policy.
Only the fixed defect was tested; the rest is from reading.

### Defects

**Fixed: a use after free in the agent.** An ICMP error marks a session's call as lost while `SocketSet` is handling a batch of epoll events. The session then reported its load
to the pool, which deleted surplus prepared calls. A socket of such a call could be later in the same batch. The pool now deletes there only if the assigned load rises, which
no status change causes. `StatusChangeOfASessionDestroysNoCall` failed before the fix. It shows the deletion; the access to freed memory was not reproduced.

Open:

- Only the control thread authenticates link datagrams. Junk on that port can use up the relay's budget or the engine's queue, which leaves the link only the control network.
- Echoes between relays are accepted by their source address. A forged reply can hide a blocked transmit queue.
- The agent checks that a recording is a regular file, and then opens and truncates it by its path. Whoever can write rtpengine's recording directory could substitute a link in between.

These were suspected and found correct: the lease and epoch checks of both transmit paths; the ownership word when a slot is cleared and reused in one poll; a kernel entry
of an earlier epoch, also after a canceled switchover; the reuse of the agent's routes and ports; and call IDs and prompt names in paths.

### Altered tests

The differences were read for `tests/agent`, `audio`, `lab_engine`, `engine` and `port` since fba855c, and for all existing tests and checkers from 9ddd5a8 to 634ab1a.

| Change | Verdict |
|---|---|
| The test that discards prepared calls at a restart no longer waited until there were any | **Weaker. Restored** |
| The test of prompt names lost the absolute path | **Weaker. Restored.** The other cases now also check the reason |
| The audit accepts two source MACs in an epoch, if the second is the virtual MAC | Justified by the design, but **weaker**: the check cannot distinguish two relays that use the virtual MAC in one epoch |
| The audit counts a refused query, update or deletion as unanswered | Justified by the new refusals during a merge. It always failed before; now an outage excuses it, as it does a missing answer |
| The audit treats a setup that is refused after an unanswered attempt as unknown | Justified: fba855c already required a `DELETE` then. The refusal is still judged |
| The audit times a crash in a catch-up from the spare's new process | As strict: the crash could precede the catch-up before |
| The audit's digit checks moved, its gap rule was rewritten, and it pauses witnesses | Stricter for digits and pauses; the gap rule has the same limits |
| A change of clock rate takes one more commit, in two tests | Justified: it is provisional first. The checks of loss and timestamps are the same |
| The stream property test waits one `kWaitTimeout` before it counts | Justified: a waiting packet would count as an eleventh. The count is still exact, but a stream has that much longer to resume |
| The agent's forwarding and recording tests moved | Stricter: the same bodies, and forwarding runs in the kernel and in user space |
| Prepared calls serve only re-pinned sessions; a new incarnation registers when rtpengine ends; the port shortage test turns prepared calls off | Justified. That test no longer runs with the default, which now prepares calls |
| The reference engine forwards late and repeated packets, and refuses a codec before any packet | Justified, with exact expectations |
| The resumed stereo prompt is decoded in full first | As strict: loading used to decode the whole file. A new test covers a partly decoded one |
| Two tests of the AF_XDP ring became tests of the qdisc and of the lease in the kernel | Justified: no frame is kept. The port's tests run in both XDP modes |
| The simulated engine polls its links after each tick; the scenario generator must cover three more target types | The first matches `Runtime`; the second is stricter |
| The mutation without a commit is detected by another test; SIPp's audio has one more eighth of the CPUs; relays with feeders have fewer threads | As strict: no limit changed |

## Remaining changes to fault tests

A reader who had written none of them read the audit's changes from fcb7e36 to 1f0858b, and the replaced tests of the lab and the packet path that
the tables above omit. Nothing was run, and the weaker ones were not restored in this review.

| Change | Verdict |
|---|---|
| The audit's `voter_majority` keeps three voters down for 0.05 to 1 s instead of 0.1 to 2 s | **Weaker**: timing the recovery from the new process did not require halving the outage |
| The test of a blocked transmit queue uses a mock port and virtual time | Justified for the removed AF_XDP ring, but **weaker**: it no longer checks that a saturated link stays up |
| The audit lets an ng dialog's `created` differ by 1 s | Justified: it is derived from the call's age and truncated. **Weaker**: this check misses a dialog that is recreated in the next second |
| The audit allows one MAC besides the virtual MAC, only in an epoch's first 100 ms | Stricter than at 634ab1a. It still cannot distinguish two relays that use the virtual MAC in one epoch |
| That check skips IPv4 frames to engines | Justified: probes use the relay's own MAC. It also skips flooded tunnel frames; their epochs are still checked |
| The crash in a catch-up is timed from the spare's new process | As strict |
| Recovery from an outage is also timed from the new processes | Justified: the deadline is later by the lab's restart delay, and was already defined from when all nodes run |
| A setup refused after an unanswered attempt has an unknown effect; other refusals count as unanswered | Justified: the setup's refusal is still judged, and the others fail outside an outage unless they are late duplicates |
| The checker's tests of a trailing frame, a fault that may affect no stream, timestamp jumps and the record limit | Stricter |
| The lab sizes relay workers by legs too, and turns busy polling off when groups share few cores | Justified: load and limits are the same. Both followed a failure of `fleet`, which still fails; earlier results used another configuration |
| Three process tests change the MAC or the device type instead of the queue count | As strict: the same assertions on exits and the table |
| The zombie test's ARP cache never changes | Justified by the virtual MAC. It now also limits the loss to 0.5 s of a 3 s pause |
| The tests of MAC adoption and of forwarding without a lease are removed; the selective neighbor test turns the virtual MAC off | Justified: the first two mechanisms are gone, and the third test keeps its assertions |
| On 32 CPUs, SIPp's audio threads have 12 instead of 8 | Justified: they run the kernel forwarding in their system calls. The lab has 16 instead of 20, and that commit changed no load or limit |

# Review of release 0.3.0

The subject was the code from be5dbd4 on: about 25,000 added lines in `src/`, `lab/` and `tools/`, and 20,000 in tests and benchmarks. It was checked for style, vocabulary and duplicates,
and not as a hunt for defects. I had written none of it.

## Method

- **Read:** `src/records`, `src/recording`, the converter, routes and sessions of `src/service`, the journal and vote files of `src/witness`, the claimant and membership of `src/fleet`,
  most of `src/replication/journal.cpp`, and the new parts of `src/ctl`. That is about a sixth of the added product code.
- **Scanned by script, all of it:** everyday words in names and comments, function names without a verb, functions above 55 lines, names that nothing uses, headers that nothing includes,
  Python helpers of the same name, and words of the removed designs (etcd, the merge).
- **The last 8,000 added lines** (installation, opaque streams, overload, the delivery score) landed during the review. They had the scans for vocabulary and duplicates, which found one more `has_room`. Of them, only the delivery score and the handover planner were read.
- A token-based duplicate detector reported 49 pairs, 47 of them alike in shape only. The other two are the overrides of one interface. As in the first review, it found none of the real duplicates, whose names differed.

The code that was read follows the style reference: protocol logic takes `now` and returns effects, identifiers have types, queues are bounded, and errors name the field and the value.

## Fixed

| Finding | Fix |
|---|---|
| The status page said that a group without a standby refuses new calls, and so did three pages of the manual. Since the journals, that holds only at feature level 0 | The page says that no standby is ready |
| `continuity/mapping_shift.hpp` served the merge, and nothing included it. The compiler and clang-tidy never see such a header | Deleted |
| The pcap headers were defined in the agent and again in the recorder, with other member names | `packet/pcap.hpp` |
| `make_room`, `has_news`, `sum_room` | `remove_old_segments`, `has_new_report`, `sum_free_capacity` |

## Left as it is

- `control/calls/call_service.cpp` has over 600 lines, and `Stream::translate_event` 75. Both were being changed for defects at the time.
- `RuleTable::apply_command` and `add_ctl_command` have over 70 lines. Each is one table of cases.
- The system tests define `make_audio` three times and `connect_call` over ng four times, with other parameters. Each has three to five lines, and merging them would have touched a dozen files of real-time tests.
- `records/record_json.cpp` has a JSON writer of its own, because Boost.JSON prints 4.4 as `4.4E0`.
- The recorder, the record files and the journal each have a loop around `pwrite`. They differ in what a failure must leave behind: a whole packet, a whole line, or nothing confirmed.
- The log events of the engines and the guard, such as `registration_rejected`, are not all in the manual. Each error carries its reason.
