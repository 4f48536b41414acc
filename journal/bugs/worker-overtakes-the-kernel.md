# A worker overtook the kernel within a burst

**Found by** one failure of the differential test: three packets left as 13150, 13152 and 13151, within 0.1 ms. `pomona-engine` returns a burst back to back.

**Cause.** A frame that the XDP program forwards leaves when the driver's poll ends. The next packet of the burst needed the worker, which woke on another CPU and transmitted first.
[kernel-forwarding.md](../kernel-forwarding.md) names that interval, and took it for too short to matter. It may also be the one step of -1 that a soak test saw.

**Fix.** A worker sleeps 0.5 ms, once per poll, if it takes a leg whose last audio is at most 1 ms old. It does not if its batch is older than that, so a busy worker loses no throughput.
With 20 calls whose every second burst ends with comfort noise, 119 and 117 of 15,000 packets stepped back before, and none in two runs after.

This is a timer, because nothing tells a program or a worker when a poll has ended.

| Option | Objection |
|---|---|
| Wait for an RCU grace period | Exact, but it takes milliseconds |
| Send the kernel's frames through the worker's device | A redirect is flushed at the end of the poll too |
| Hold the packet in its leg for 2 ms | The leg would leave the kernel for that long, and the packet's timing would differ from that without kernel forwarding |

**Remains.** A CPU that is preempted within its poll for over 0.5 ms, or a NIC that serves its transmit queues that unevenly, can still swap the two.

**Test.** `test_worker_does_not_overtake_the_kernel_within_a_burst`.
