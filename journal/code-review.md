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
| Longest-prefix owner, once for admission and once for `GET /v1/groups` | `control/group_prefix.hpp` |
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
