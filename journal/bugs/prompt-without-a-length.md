# A prompt that was written to a pipe was cut short or refused

**Found by** an independent tester, from public bug reports.

**Symptom.** Of a 5.5 s MP3 with a variable bit rate, 2 s were played. A FLAC file of 1 s was "longer than 70 minutes".

**Cause.** The length came from libsndfile's `frames()`. For an MP3 without a Xing header that is an estimate from the first frame and the file's size, and libsndfile reads no further. For such a FLAC file it is `SF_COUNT_MAX`.

**Fix.** An MPEG file is opened so that a seek to its end fails, and its length is then exact or unknown. An unknown length is counted: by `mpg123_scan` for MPEG, and otherwise by reading the file.

| On 120 s of MP3, mostly silence | Result |
|---|---|
| Count by reading, as the file is | Stops at the estimate: 667,793 of 5,293,440 frames |
| Report a larger size | libsndfile refuses the file |
| Hide the end, and count by reading | Right, in 26 to 31 ms. A long file with a constant bit rate, which used to open at once, would take seconds |
| **Hide the end, and scan the frame headers** | Right, in 6 ms |

A constant bit rate without the header had been estimated 0.5% too long, which this corrects too.

**Cost.** The engine links libmpg123, which libsndfile already needs.

**Tests.** `PromptTest.PlaysAllOfAnMp3WithAVariableBitRateAndNoXingHeader`, `PlaysAFlacFileWithoutALength`.
