# Where rtpengine changes what it forwards

Each of these was found in rtpengine's source, versions 10.5.3.5 and 12.5.1.31, or by comparing streams with and without the relay.

## Sources

In 12.5, `asymmetric` with `strict source` compares each packet with the first sender; in 10.5, with the SDP. Both versions use the SDP with
`endpoint-learning-off`.

## Lost and late packets in a transcoder

The transcoder waits for a missing packet until 10 more are queued, or until their timestamps span 60 ms. It divides that span by the output's clock rate, so from
PCMU to Opus only the first condition applies, and a takeover cost 220 ms.

| Option | Result |
|---|---|
| Close the gap only at a new epoch | Fixed the takeover, but ordinary loss still held 200 ms, which a crash then lost |
| Number packets in arrival order | Not built: it plays reordered audio out of order |
| Wait 30 ms, close the gap, and pass late packets on | Doubled digits in 6 of 120 generated streams: rtpengine gives a repeated event a new timestamp |
| Also drop those up to 16 late, and take more for a restart | 1 doubled digit, from a packet that was 300 ms late |
| **Take a step back for a restart only once its successor arrives** | Built |

## Digits in a call that is not transcoded

Events bypass the sequencer only once the stream has had audio. After a re-pin during a digit, they keep going through it while the audio does not, so every later digit
waits for 10 more event packets. The agent now gives telephone-event an unknown name. The cost is rtpengine's digit log for those calls.

## Several codecs per leg

An answer leaves the offerer only the codecs that the answerer's map to. A second offer from the other side restores them, and was at first sent for every transcoded
call, since it also shows a missing encoder. It broke DTMF: it renumbered telephone-event from 101 to 96 in one direction only. Now the first offer tests the encoder, and further
offers follow only for a leg with more codecs, in turn until no number changes.

## Recordings

rtpengine ignores write errors, answers `ok` without a recording directory, and never flushes.

| Option | Assessment |
|---|---|
| The agent writes recordings | Loses nothing in a crash, but puts the agent back in the packet path, and moves the files away from existing tools. Not built |
| The agent repairs the files of its own calls | Misses a crash of both processes. Not built |
| **It finishes every recording that no process has open** | A read lease tells that exactly. One mechanism covers a crash of either process and a reboot |

It also writes from its media threads, so a stalled disk stops its unrecorded calls too
(`test_stalled_recording_disk_does_not_interrupt_unrecorded_calls`). No remedy is built:

| Option | Obstacle |
|---|---|
| A pipe in place of the file | rtpengine chooses a random name and opens the file in one step |
| A spool in memory, which the agent copies to the disk | Changes `recording-dir` in every deployment, and a reboot loses what was not copied |
| Separate engines for recorded calls | Needs a placement policy and a reserve for each kind of engine |

## Long prompts

A prompt was decoded in one piece, with a limit on input samples that 6 minutes of stereo at 48 kHz exceeded. Raising the limit would have made the setup wait
over a second. Files are now decoded in blocks of 250 ms, and play after the first. At first the disk thread waited for the same file's mutex while the preloader
decoded all of it, which held up other prompts and recordings. It now leaves such a file to the preloader.
