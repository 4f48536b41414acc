# The export returned an older call with the same identifier

**Found by** an independent tester of the media.

**Symptom.** A relay ended a call, was down while a second call with that Call-ID ended, and became the active again. `calls show` and the export gave the first call, without a warning.

**Cause.** `ctl` asked no other relay if all records of the first had the role `active`.

**Fix.** It asks every relay, and warns of each that it could not search. The export prints that warning. It does not fail, because one relay's outage would then block every export.

**Cost.** One request per relay, and a wait for a relay that does not answer.

**Test.** `Ctl.ShowsAnEndedCallFromTheBestRecordOfAnyRelay`.
