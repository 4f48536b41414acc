# A stall at a party's first packet shifted its channel

**Found by** the developer of [the fix for later stalls](export-misplaces-audio.md), as what it left open.

**Symptom.** In the export, one party spoke later than the other by the length of the stall. After a stall of over 500 ms, pieces of its first seconds were out of order too.

**Cause.** All timestamps of a source counted from the arrival of its first packet. A late packet was recognized only by its disagreement with an earlier one.

**Fix.** A path only delays packets, so the quickest one of the first 10 s sets the time. Packets that arrive together with a later packet of their source, or after it, are placed by that one's timestamp.
A median instead of the minimum would move a short stream with a few late packets.

**Cost.** If a source's timestamps jump ahead by up to 30 s within its first 100 ms, those first packets are placed too early.

**Tests.** `WavExport.StallAtTheFirstPacketShiftsNoChannel` and `FirstPacketsOfAnEngineThatWakesAfterTheMoveComeFirst`.
