# A media loss that had ended delayed an eviction

**Found by** seed 466 of the simulation with `--basic-faults --http-only`: a gap of over 133 ms after a standby's pause, where 100 ms are promised.

**Cause.** An active waits 150 ms before it evicts a healthier standby, because the fault may be its own. Its media link had lost packets a second
earlier, and the estimate keeps it `lossy_media` for seconds. Every commit, and each stream that needed a new anchor, waited 171 ms.

**Fix.** For this wait, a media loss counts only if a probe was lost in the last 100 ms, as it already does for a handover. A lossy control link still counts.

**Cost.** An active whose media link flaps evicts a silent standby between the outages as early as a healthy one does.

**Test.** `DetectorTest.MediaLossDelaysAnEvictionOnlyWhileItLasts`.
