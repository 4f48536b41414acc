# Checking the lease in the kernel

## Problem

A worker checked the lease and then submitted its batch to an AF_XDP ring. Stopped between the two, it sent the batch when it
resumed. By then the successor had deleted those calls and the SBC had reused their ports: without a guard, 34 of 211 pauses
delivered another call's audio. No check in user space can close that window, and AF_XDP transmission passes no kernel hook.

## Where the hook goes

| Option | Assessment |
|---|---|
| A packet socket and a tc egress filter | The interface's qdisc follows the filter, and holds frames for as long as the link is blocked. The filter also outlives the process |
| The same, with the qdisc replaced by `noqueue` | It changes the operator's interface, and byte queue limits would then drop parts of ordinary bursts |
| **A TAP device whose XDP program redirects to the interface** | One system call per frame. In both XDP modes the kernel runs the program and calls the driver with bottom halves disabled (`tun_build_skb`, `generic_xdp_tx` in Linux 6.1), and ignores byte queue limits |

Only the last was built. The lease is one word, 48 bits of deadline and 16 of epoch, so it needs no lock.

`scenarios/faults/pauses_with_port_reuse.toml` has ten pauses. On `--network xdp` without a guard, on a shared machine:

| Build | Runs with stale packets |
|---|---|
| Workers forward everything, and the hook passes every frame | 9 of 9, with 8 to 42 packets each |
| Workers forward everything, and the hook checks | 0 of 9 |
| As shipped, with kernel forwarding | 0 of 200, and nothing misdelivered |

Those 200 runs went four at a time on eight cores. Seven did not pass for another reason: in five the generators stalled, and two had gaps
of just over 100 ms in their first second, while other labs were starting. The hook gains no speed: a worker forwarded 0.34 M packets/s through it, and AF_XDP 0.32 M on the same
Intel guest. On an AMD guest it was slower, 0.13 M against 0.28 M.

## Receiving without AF_XDP

An AF_XDP socket belongs to one queue of one physical device. That was the cause of three faults: a bond delivered nothing,
multiqueue virtio added queues when the program attached and so caused a restart loop, and each worker needed a device queue.
The plan was a socket per member and queue, rebound after changes. But once the kernel forwards the steady packets, a copy of the
rest is affordable, so the program now copies them into one BPF ring buffer per worker. That removed all three faults, libxdp and
the locked memory. The program also learns whether a frame was queued, which [the pending counts](kernel-forwarding.md) need.

The AF_XDP transmit ring had shown when one worker's NIC queue was blocked. A redirect reports nothing, so every worker now sends
echoes to the other relays, and a worker whose echoes fail while others succeed takes the link down.

## Drivers

Read in the source of Debian's Linux 6.1. None of this hardware was available; `virtio_net` and `e1000e` in QEMU show the first and
third behavior.

| Driver | Fact | Consequence |
|---|---|---|
| `i40e`, `ice`, `virtio_net` | They refuse a program if a frame of the MTU needs several buffers | The program declares multi-buffer support for later kernels, and the port falls back to generic mode with a warning |
| `i40e` | `i40e_xdp_setup` resets the device when a program is added or removed, but not when it is replaced | The link goes into systemd's descriptor store, and a restarted relay updates it |
| `iavf` | No `ndo_bpf` | Generic mode |
| `ixgbevf` | `ndo_bpf`, but no `ndo_xdp_xmit` | The receive program is native and the hook generic |
| `veth` | Native transmission fails silently unless the peer polls | `auto` means generic on veth |

## Traps

- With an MTU of 9000, a proxy sends a large ng command unfragmented, so the ring has a third record size.
- In a time namespace, the process and the program read different clocks, and the lease might never end. The port refuses that.
- The first test on emulated NICs failed only because `e1000e` pads short frames.
