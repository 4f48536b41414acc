# A timestamp jump or a change of codec counted as jitter

**Found by** an independent tester of media.

**Symptom.** One jump of a sender's timestamps gave a flawless call 6,750 ms of jitter and a MOS of 1.0. A switch from PCMU to Opus gave 350 ms, and so could a silence across two switchovers.

**Cause.** The transit time was compared with one that had another origin or clock rate, and the difference was clamped to 2^20 ticks instead of ignored. The jitter also stayed in the ticks of the previous clock, and an update reset the clock rate.

**Fix.** A difference above 500 ms is no sample. The jitter is scaled when the clock rate changes, and an update keeps that rate.

**Cost.** The first packet after a real stall of over 500 ms is no sample either. The burst behind it still counts. The work per packet is the same.

**Tests.** `StatisticsTest.TimestampJumpIsNoJitter`, `JitterStaysAcrossAChangeOfTheClockRateAndAnUpdate`.
