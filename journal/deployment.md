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

## Whole hosts

No test had taken a whole host away. `test_deployment.py` now drops all ports of one or two hosts at the switch, then the control network,
kills all relays, and repeats the first fault without witnesses.

- **All relays killed** once cost 2.5 s against the test's 2 s, although the election and the merge took 80 ms. One second was the unit's
  `RestartSec`, now 100 ms. The rest passed before the port was open. `strace` of a lab on the same busy machine showed single `bpf` calls of
  0.3 to 0.55 s, so the likely cause is a kernel lock that other tests' namespaces held.
- **The first run of `host_power_loss.toml`** on 11 machines lost no call, but failed: 4 unplanned takeovers and 64 views in 75 s. That
  network delivers replies in bunches, the `lossy_control` rule counted them as loss, and its handover lost packets. No run on one machine had
  shown either fault. After the [fix](voters.md), the next two runs passed; docs/scaling.md has them.
- A relay's log of that first run was lost with its power, because the state directory is on the disk that loses unsynced writes. Copy logs as they grow.

## Two waits

- **Admission.** Each setup waited 500 ms for a standby, so a minute without one blocked all 16 workers of a Kamailio at 32 INVITEs/s. The wait
  now ends 500 ms after the standby was lost. A shortage in a shared pool has no such start, so there a setup does not wait if another was
  refused in the last 500 ms.
- **Idle calls.** Reports that two legs were idle could be 4 s apart, and the first leg could have resumed. Waiting for a second report of the
  first leg would have added up to 2 s, and still depended on the order of the workers' queues. Each report now states its interval, and the
  intervals must overlap.
