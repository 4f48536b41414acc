# A key that was held for over 1.365 s was doubled

**Found by** an independent test of digits between narrowband and wideband legs. Release 0.1.0 had neither fault.

**Symptom.** Toward an Opus leg, a digit of 1.6 s became two events with a marker, without any fault. In the other direction, each segment that began after a takeover
became a new digit.

**Cause.** The duration field is full after 1.365 s at 48 kHz. rtpengine, and some phones, let it wrap, and the relay took the smaller duration for the start of a digit.
Toward 8 kHz, rtpengine scales a segment's last duration to 10,923, and the relay recognized only 65,535 as the end of a segment.

**Fix.** Without a marker, a duration that falls by more than an eighth of its range continues the digit. A packet without a marker whose timestamp is the end of an open digit
of at least that scaled duration starts its next segment, and gets the output timestamp of that end.

**Failed attempt.** At first the fall had to exceed half of the range. An independent test showed that rtpengine scales a wrapping Opus duration to a sixth, so 13 of 19 such calls still doubled a digit.

**Remains.** If a new active's first packet is the one that wraps, the rest of the digit is dropped. A segment after a lost last packet no longer gets a marker,
see [digits.md](../digits.md#keys-and-waiting-instead-of-guessing).

**Tests.** `LongDigitTest`, and `LongDigitTakeoverTest`.
