# Media commands

**Problem.** A SIP call could not get an announcement, hold music or a digit, and a proxy could not keep card numbers from a peer or a recording. rtpengine has
commands for these, and loses their state when it fails. [media-commands.md](../docs/media-commands.md) describes the result.

Each command is a change of `Call.controls`. Replication, duplicate detection, refusals and re-pins therefore needed no new code.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the state is | Beside the legs | In `Leg`. Every answer, fork and candidate swap replaces a leg, and each would have had to copy the block |
| Who sets the start time | The active, once an engine reports the item as ready. Nothing is sent before the rule has that time | The front end: an engine that gets the item late cannot tell whether it is the first, so it either cuts the start or repeats it. The engine, while it starts: a crash before its report commits gives a digit a second key |
| The end | The engine repeats a report until the rule lacks the item | A timer in the active, which a successor would have to rebuild from every rule |
| The reply's `duration` | A read after the write. The report precedes the acceptance on one connection | A table of durations on the active, which a takeover loses |
| When a block is in force | The same read asks for statistics, which pass through each worker's command queue | A reply at the commit, which a packet in a busy worker's queue can beat |
| An injected digit | An SSRC from the call identifier, and counters from the start time. The relay's digit keys then remove repeats | Events in the peer's SSRC. They need its counters, and it may be silent |
| A digit during an engine's outage | The next engine sends the end of one that was due at most 300 ms ago | All that the rule still lists: the relay remembers two keys, so a third would be heard twice |
| What a block matches | A list of the allowed payload types | The event type alone. It misses events in `red`, and a type that was not negotiated |
| A paused recording | `record` is false, and a flag keeps the file open | A flag beside `record`. An agent of release 0.2.0 would ignore it, and record the secret |
| A repeated `PATCH` | The rule keeps a hash of the last one's `If-Match` and body | Comparing descriptions, which fails once the playback has ended and left the rule |

The start is 20 ms after the report, because the engine gets a session before its entry commits, and a direct call's media moves only with that commit.

## Wrong guesses

All but the last were found while designing, not by a test.

- **"An unblock is the end of a block."** Every packet of a digit names the key, so the last packets of a digit that began during a block would reveal it. A rule by
  start time alone would have dropped a digit that begins just after the unblock, since its first packet claims 20 ms. The worker remembers the blocked key, and
  uses the start time only for a digit whose start it has not seen.
- **"A blocked leg must leave the kernel."** The XDP program forwards one payload type per leg, and never an event. A block of digits thus costs the audio nothing.
- **Dropping the peer's audio during a digit** would show as a loss of 17 packets per digit in the listener's RTCP, so the engine renumbers the packets that follow.
  Blocked packets still show as loss: the relay has no committed state from which a successor could continue such an offset.
- baresip 1.0 stops its dump of decoded audio at the first hold. The test reads its ALSA output through a FIFO instead.

## Not built

- A tone is lost if it is due to start while its engine is down. To play it, the next engine would have to know when the previous one was last heard.
- Detecting and masking tones in the audio, which needs a decoder and a delay on every blocked call.

## Direct calls

`rules::needs_engine` is true while a call has a playback, a digit or a paused recording, so playing moves a direct call to an engine. The entry that removes the last finished
item also makes the call direct again. That waits while the move is tentative, because only an engine can decide it. Blocks need no engine.
