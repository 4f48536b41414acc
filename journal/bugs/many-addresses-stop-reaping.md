# With over 10,000 routed addresses, the silent calls of the rest were not reaped

**Found by** an independent tester of the system's limits, with 16,000 addresses.

**Cause.** A round sent at most 128 probes, always in the same order. The addresses beyond that were never probed again, and so looked unreachable.

**Fix.** The budget of a round is twice what the addresses need. A cursor was not enough: above 33,000 addresses, one pass would outlast the timeout.

**Test.** `SbcMonitorTest.EachOfManyAddressesIsProbedWithinTheTimeout`.
