# Rotating the cluster secret

## Problem

The only way to change the secret was to restart each host with the new one. Hosts with different secrets cannot talk, so
the table never reached a rotated relay, and the last restart ended all calls: 120 of 120 in the deployment guide's layout.

The secret has six uses: heartbeat tags, probe tags, ARP tags, the TLS key of replication and engine control, the pin
token permutation, and ng request fingerprints.

## Options

| Option | Result |
|---|---|
| Several lines in `secret_file` | Rejected on paper. A released file may hold one secret on two lines, as `openssl rand -base64 64` writes it |
| A second key, read at start-up only | Rejected on paper. It takes three rolling restarts, and each restart of an agent is a drain, which may cost a stream one packet |
| A second key, applied by SIGHUP | Built |
| A key number in each datagram | Not needed. A receiver tries the signing key first, so the second SipHash is computed only during a rotation, and the formats stay as they are |

`ClusterSecret` is a handle whose copies share their values. Workers and the heartbeat thread read derived keys through
one atomic pointer, so a reload takes no lock on their paths and needs no command to each of them.

## What was easy to miss

- **Fingerprints outlive a rotation.** They are replicated tombstones for 32 s. Under a new key, a retransmitted offer
  would have looked new. They now use a fixed key, as call tombstones already did. Only allowed sources can send ng, and
  those can delete any call anyway.
- **Open TLS connections keep the old key.** If the secret is rotated because it leaked, they must end. Closing them in
  step 3 would cost every member the 100 ms redial delay. So a dialer reconnects at once in step 2, and step 3 finds only strangers.
- **The TLS 1.3 PSK callback offers one identity.** It now ends in a hash of the secret, so the server can choose the key.
- **An operator who swaps the file and reloads** would recreate the fault. A reload is refused unless each side of it
  accepts the other's signing secret.

`tests/system/test_secret_rotation.py` compares every payload of 40 streams through rtpengine across the three steps.
