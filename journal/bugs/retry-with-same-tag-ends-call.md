# A callee that kept its tag for a retried INVITE lost its 183

**Found by** an independent tester of the clients.

**Symptom.** A callee answered 503, and a failure route sent it the INVITE again. Its 183 had the same To tag and was dropped, and its 200 without SDP then ended the call.

**Cause.** The relay refuses a 1xx of a failed fork as a late copy, unless the INVITE has been offered again. The script sent nothing for a further branch, because that has the rewritten SDP already.

**Fix.** The script reports each further branch with a `query`, which frees the tags of the failed forks.

**Cost.** One ng command per further branch. A copy of the 503 that arrives after the retry still ends that tag, because the commands carry the caller's branch and not the proxy's.

**Tests.** `SipKeys.FurtherTargetMayKeepTheTagOfTheFailedOne`, `test_sip_stock_config.py::test_retried_callee_keeps_its_tag`.
