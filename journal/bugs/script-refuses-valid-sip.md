# The Kamailio script failed valid but unusual calls

**Found by** an independent tester of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| SDP without `Content-Length` got 503, or was dropped | The `rtpengine` module needs the header | The script adds it |
| A `Via` without a branch got 503 | The module refuses `via-branch=auto` without one | The script omits the option |
| A 200 with the From tag in another case was dropped | The signature and the relay compared the case | The signature has the tag in lower case, and the relay takes a known tag's spelling |
| The caller of an INVITE without SDP had no label | Its SDP is in an ACK, which does not show who sends it | The response's command names the caller, with `to-label` |
| The second fork of an upstream proxy got no BYE for refused media | The `dialog` module took it for a spiral | `detect_spirals` is off |

**What remains.** The BYE for refused media needs the `dialog` module's record, which follows the first 2xx and ends with a restart. An ACK has the route to the callee, but not that to the caller.

A spiraling INVITE still gets 503, because its second pass offers a virtual endpoint. One attempt put a keyed hash of the request into the `Via`, and searched for it with `str_find`. The second pass was still anchored, and the cause was not found.

**Tests.** `tests/system/test_sip_known_issues.py` and `SipKeys.CaseOfATagIsIgnored`.
