# Testing the installation and the deployment guide

## Problem

The lab starts its processes itself, so it said nothing about the packages, the systemd units or a guide's commands.

## Choice

`tests/system/test_deployment.py` extracts the guide's code blocks and runs them on five `systemd-nspawn` containers.
Plain network namespaces were not tried, because they run neither the units' sandbox nor the maintainer scripts. Only
`scp` is a stand-in. All times are from a busy 32-core machine.

| Root file system | Result |
|---|---|
| An overlay of the host's (default) | A machine boots in 1 s and the test takes 28 s, with no download. A missing dependency goes unnoticed |
| A debootstrap tree | Needs a download, so it is a release step. It found what the overlay had not: `systemd-networkd-wait-online` blocked the guard's start, and the guide now disables it |

Writing the guide showed that `pomona ctl` could not wait for readiness and depended on one relay's URL.

## Rolling restart

A client that treats every 503 as a refusal failed in one of two rolling restarts, with `not_active`. The lab's own SBC
retries that answer, and so had hidden it. From the code, a relay that has just started has no view to redirect by. It
now holds requests until its first view, for at most 500 ms. Three runs passed after that.

## The demo without root

Debian's `net.core.rmem_max` of 212,992 was emulated by clamping `setsockopt`. At 120,000 calls the demo lost 5.1% of its
packets and failed. Raising the limit needs root and changes the user's host, so the demo now sizes itself to the buffer
that it is granted: 2,000 calls. Of two simultaneous runs at a load average of 94, one passed without loss. The other
failed after a single interruption of about 110 ms, with an unplanned takeover and re-pin; its cause was not isolated.
Three runs beside eleven containers that were installing packages (p99.9 latency 55 to 101 ms) gave one pass, one failure
and one inconclusive result. Of three more at a load average of about 35, 0 passed. No run had a quiet machine.
