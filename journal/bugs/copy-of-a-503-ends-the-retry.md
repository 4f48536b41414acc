# A copy of a 503 ended the retried dialog

**Found by** the developer of [the fix for a retry with the same tag](retry-with-same-tag-ends-call.md), as what it left open.

**Symptom.** A callee answered 503, and kept its tag for the proxy's retry. A late copy of the 503 ended the new early dialog, so the 200 without SDP had no answer. A late copy of its first 183 could also pass for the retry's.

**Cause.** A failure was matched by the tags and the caller's branch, which both attempts share.

**Fix.** A dialog and its record of failure keep the `fork-branch`. A failure ends only the dialog of its own branch, and a 1xx is refused only on the branch that has failed.

**Cost.** None. A script without `fork-branch` sends identical commands for the copy and for a second 503.

**Tests.** `SipKeys.CopiesFromAFailedTargetDoNotAffectItsRetryWithTheSameTag` and `test_retried_callee_keeps_its_tag`.
