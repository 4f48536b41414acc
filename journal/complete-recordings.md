# How the export knows that a recording is whole

**Problem.** Testers found five ways to an export that lacked audio and exited 0. A recording has legitimate silence (pauses, silence suppression, failovers), so a gap alone proves nothing.
Two things can be partial: the call's list of parts, and each part.

## The list

| Option | Verdict |
|---|---|
| Compare the packets with the record's totals | Rejected: a recording may start late or pause |
| A placeholder per pin, which the engine's report fills | Rejected: it adds work to each re-pin, and fails the export of a call that passed through a dead engine and lost nothing |
| Name each file at once, and withdraw it if its creation fails | Rejected: it needs a new log command, and a full disk would log two commands per call and second |
| **Name a file once it exists or a packet waits for it; an empty path for lost packets and for parts beyond the limit** | Chosen |

The empty path needs no feature level. Release 0.3.0 stores it like any other, and its export fails because no such file exists.
A part can still be unlisted if its engine dies before its report leaves, which is a few milliseconds after its first packet.

## Each part

A part's end can be in a buffer behind a stalled disk, in the ring of a killed engine, or lost with the host's power. None of these lets the engine report anything.
So a whole file says so itself, with a SAP deletion as its last record. Copies keep that, unlike a file mode or a second file, and the export of release 0.3.0 ignores it.
The announcements carry an attribute that promises the deletion, so older files need none.

The successor of a killed engine must end files that had no packet buffered, such as a paused recording's. So each round of writes leaves an empty write per open file in the ring, whose format stays the same.

At first, an unfinished part was accepted if the next part or the call's end followed within 1 s, so that an export after the loss of a host needed no `--allow-missing`.
That second [hid forwarded audio](bugs/export-accepts-unfinished-parts.md), and the tolerance is gone. `--allow-missing` prints each omission, so it hides nothing.

rtpengine's files need no record of ours. It closes the pcap file before it appends `call start time:` to the metadata, so that line is its end record, also in the files of earlier releases.
