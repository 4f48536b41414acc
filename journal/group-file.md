# One group file

## Problem

An evaluation of release 0.2.0 counted 5 hosts, 74 files, 10 certificates and 35 pasted blocks before the first call, and that call was not a SIP call.
Without etcd, the guide still had each relay's file written by a shell loop, because every relay lists the others.

## Options

| Option | Result |
|---|---|
| Each daemon reads the group file | Not built. Four readers would get a second format, and every daemon would need to read the API token and the authority's key |
| `join` fetches the file from a running relay | Not built. It needs a new endpoint that hands out every secret, and a credential to be copied anyway. The other hosts would still have to learn of the new one |
| Secrets in files beside the group file | Not built. Six files to copy instead of one |
| **`join` generates each service's usual file** | Chosen. No daemon or unit changes, so hand-written files keep working. The group file has no keys of its own for a service: its tables are merged into the generated file, and the service's reader checks the result |

The first SIP call now takes 10 commands, the network's configuration included. Each further host takes 5, and `host-0` 3 for all of them.

The cost is that every host has all secrets, for root only. A witness's root could already forge any vote and log entry with the cluster secret. In return, any host can
issue its own certificate, so no workstation holds a key whose loss would stop the group from growing.

## Details

- **A host is found by its address,** not its name, so `join` needs no option and a cloned image cannot take another host's place.
- **Files are checked in a staging directory** with links to the real one's other files. A suffix such as `.new` was the first plan, but it changes
  `api.certificate_file`, and the relay's comparison would then always have demanded a restart.
- **A change that needs a restart is refused without `--restart`.** Writing it and printing a hint would have left a relay that refuses every later reload,
  while the next `join` sees no difference.
- **`check-config` does not fail for the host** without `--strict`. The units run it before each reload, and a missing interface must not block a change of the voters.
- **The guide uses ifupdown.** With systemd-networkd the same settings took seven commands, and `ifup` returns only when the address exists, so nothing has to wait.

## What writing the tests found

- The runbook said to run `ctl wait --voters N` before stopping removed voters. That is a minimum, so it returned at once after a removal. `--max-voters` now waits.
- One of nine runs of the guide's test failed: after two outages in a row, `ctl wait` had accepted a standby that still counted as lossy, and the switchover to it was refused.
  The test now waits until that relay's delivery score has recovered.
- Most runs took 30 s longer than the others. The guide stopped both phones at once, so one exited before it had answered the other's BYE.
- One run had a gap of 873 ms after the loss of two hosts, on four cores that another cluster also used. The takeover took 217 ms, and the two engines were declared down 550 ms later:
  their silence is counted in probe rounds, of which a starved control thread makes fewer. Without `CAP_SYS_RESOURCE`, the test's containers cannot give the relay its priorities.
- A first tester found errors that named a line of the deleted staging file. They now name the service and the key.

## The demo

With `pomona-engine` and two legs per call, it has half as many calls per core as before. Beside builds at a load average of about 85, 9 of 10 runs on two and three cores passed.
In the other, the lab reported that it had been unable to send 1.9% of its packets.
With four cores it uses 2.0 of them, and the earlier demo 1.9.
