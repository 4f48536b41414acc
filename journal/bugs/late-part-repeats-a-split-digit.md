# A late part of a split digit repeated it

**Found by** an independent test of digits. The SSRC changed within `5`, and the first source's packets were 300 ms late: `56` was heard as `565` or `556`.

**Causes.** The next digit ended the wait for the missing start. And an end packet never counted as part of that start.

**Fix.** A digit that follows within 500 ms from the same source leaves the start open. For 500 ms, an end packet from the replaced source that is no longer than
the missing part is dropped, unless earlier packets were: it may then be all that is left of a new, short digit.

**Tests.** `SplitDigitTest.LateStartFromAnUnknownSourceRepeatsNoDigitAfterTheNextOne` and `LateEndFromThePreviousAudioSourceRepeatsNoDigit`.
