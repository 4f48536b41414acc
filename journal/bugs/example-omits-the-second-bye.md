# The example proxy sometimes sent BYE only to the caller

**Replaced.** [The stateless script](../stateless-proxy.md) has replaced that example, and keeps this fix.

**Found by** repeating `test_sip_refusals.py` on a loaded machine: 4 of 22 runs failed.

**How it showed.** After refused media the callee got no BYE, and stayed in a silent call. Kamailio logged `terminating non-confirmed dialogs not supported`.

**Cause.** `dlg_bye("all")` sends the caller's BYE and then the callee's, and checks the dialog's state before each. If another worker handles the
caller's 200 in between, the dialog has ended. With all processes on one CPU, this happened in 12 to 30 of 200 calls.

**Fix.** The sender holds an `htable` lock of the Call-ID, and a response to a BYE waits for that lock. It costs each such response one lock operation.

**Failed attempt.** The wait was first in a second `reply_route` block, which Kamailio accepted and never reached.

**Test.** `test_fast_response_to_the_first_bye_does_not_suppress_the_second` failed 3 of 3 runs without the fix, and passed 14 of 14 with it.
