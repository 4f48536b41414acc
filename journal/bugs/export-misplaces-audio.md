# The export dropped audio after a timestamp step, and shifted it after a stall

**Found by** two independent testers, of the media and of a checked record of clients.

**Symptom.** A step of -300 ms cost 15 packets. After an engine's stall of 5 s, one channel was 5 s late for the rest of the call.

**Cause.** Packets with one position counted as copies. A late packet started a new run at its arrival time, and everything later had to follow that run.

**Fix.** A copy also has the same payload, and a timestamp that steps back while the sequence number advances starts a new run. When a packet agrees with an earlier run again, the late packets in between join that run. Runs are ordered by their position.

The kernel's receive time would have fixed only the engine's own stall, on sockets, and not the files that exist. Limiting a part's times to the start of the next part was rejected: one wrong clock would collapse a whole part.

**Cost.** None measured. A stall that covers a party's first packet still shifts that party, because no earlier run exists.

**Tests.** `WavExport.KeepsAudioWhoseTimestampsStepBack`, `WavExport.PlacesTheBacklogOfAStallByItsTimestamps`, `WavExport.BacklogOfAnEarlierSourceDelaysNoLaterAudio`.
