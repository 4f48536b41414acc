# A digit of several segments became two tones

**Found by** an independent test of the fix for [repeated digits](repeated-tones-merge.md), which caused it.

**Symptom.** A key that was held for 2 s on an Opus leg reached a leg without events as two tones, 40 ms apart.

**Cause.** An event's duration field is full after 1.365 s at 48 kHz, and the sender continues under a new timestamp.
`DigitFilter` took every new timestamp for a new digit, and inserted a pause.

**Fix.** A packet without a marker that has the code of the open digit gets no pause.

**Test.** `DigitFilter.InsertsNoPauseBetweenTheSegmentsOfADigit`.
