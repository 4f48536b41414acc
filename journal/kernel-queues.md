# The queues between kernel and worker

## Problem

Frames that the XDP program does not forward wait in one ring buffer per worker. In one audit of three, 120,000 junk datagrams/s cost 90% of the audio, with 250 ms
of queueing, although junk could take only 1,024 entries. ARP and frames for the relay's own address had no limit. And a switchover lost packets as soon as its held
frames exceeded what the workers could send.

## The flood's queue was the lab's

The flood never failed alone, only late in a whole audit, and it still did after all the changes below. The record showed a delay that rose to 240 ms and stayed there: four hops of the
lab's 60 ms limit. An earlier `impair segment` had moved every link of the bridge to one user-space thread for the rest of the run, and the junk overloaded that thread before the relay saw it.
Links now return to the kernel once they have no delayed frames.

## A worker that falls behind stays behind

This was my first, wrong explanation of the flood. It comes from reading the code, and a scenario with a burst of 80 ms did not reproduce it.

A worker takes a leg from the kernel when it touches it, and returns it at the end of the poll. A poll had up to 2,048 frames, and a frame costs many microseconds on a bridge.
Once a burst has made one poll long, that poll can hold nearly every leg, so the kernel sends it the whole load, which makes the next poll long too. A large
junk frame also counted as five toward an overload.

| Change | Reason |
|---|---|
| A poll has 60 frames | A leg is away from the kernel for a fraction of its ptime |
| Each direction has its own pending count | A waiting packet no longer sends the opposite stream to the worker |
| Each class of frames has its own count in the ring | With one count and several thresholds, a higher class could still displace a lower one, and ARP requests could fill the difference with signed replies |
| Hosts of the cluster are known by address | Any tunnel header with the right group, and anything for the relay's own address, had counted as known |

A share per source address was rejected, because forged addresses defeat it.

The separate directions made `KernelForwardingTest` fail, which exposed an older fault. The worker released all pending counts but as many as its backlog had frames. Each frame
that it had dropped therefore released an older one that still waited, and the kernel overtook it. I first blamed real time in the test, and then held frames that
re-enter the backlog. Both were faults and are fixed, but neither was the cause. Frames are now released by their position in the backlog.

## The cost of a frame

`xdp_benchmark --kernel-forwarding false --legs 20000 --packets-per-s 250000`, alternately on a shared Intel guest, in M packets/s per core. The worker's time includes the feeder's
end of the veth. The two rows were measured at different times.

| Change | Before | After |
|---|---|---|
| 15 frames per system call | 0.32 / 0.33 / 0.33 | 0.39 / 0.40 / 0.39 |
| A ring wakes its reader only if it waits | 0.45 / 0.47 / 0.39 | 0.59 / 0.51 / 0.52 |

The batch uses the feeder's method: the kernel broadcasts one frame to a device map, whose program fills in each copy. I expected three times the rate. But the largest cost was
the interrupt with which a ring buffer wakes a reader that has caught up, even if that reader is running. Much of the second gain is therefore the feeder's, not the relay's.

## Switchover

Lost packets in `four_switchovers.toml`, on the shared Intel guest:

| M packets/s, workers | Before | With all changes but the wake-ups |
|---|---|---|
| 1.8, one | | 20 / 0 / 9 / 0 |
| 6, two | 62,824 / 17,869 / 38,880 / 23,625 | 12,625 / 7,792 / 8,574 / 12,151 |
| 12, four | 110,000 to 728,000 | 44,000 to 2,870,000 |

Both runs at 12 M failed, with false re-pins. The lab fills 83% of the machine at that rate, and a switchover sends every frame through two feeders.

At 6 M the predecessor passes on 21 ms of traffic, although the successor takes over in 0.7 ms and claims the MAC after 4. The likely cause is the report of final positions,
for which a worker visits every leg before the relay resigns.

## The segment without a guard

The segment dropped every frame of an older epoch, which would have hidden a relay whose lease overlaps its successor's. A segment port has no kernel hook, so it cannot simply run
unfiltered. Each datagram now carries its lease's deadline, and the segment drops an older epoch only if that has passed. On several machines the clocks differ, so the guard stays.
