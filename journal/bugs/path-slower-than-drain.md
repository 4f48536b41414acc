# A path slower than the drain interval misdelivered at each port reuse

**Found by** a fleet run on an overloaded network, and reproduced by an independent test with a delay queue.

**Symptom.** With 200 ms of delay, the last packets of a deleted call reached the next call on its SBC port.

**Cause.** The drain interval was a constant.

**Fix.** The relay times the replies to its ARP requests, and lengthens the drains of a slow SBC, or all drains if the gateway is slow.

**Cost.** Drains end in order, so one slow SBC delays the responses to other teardowns too, by at most 1.5 s.

**Fixed later.** [ICMP echo](../sbc-probes.md) measures the delay beyond the gateway.

**Limit.** No probe shows the delay of an SBC that ignores it, or one above 1 s, or since the last refresh, which is up to 10 s old. No timer can bound the delay of a packet
that has already left; only the SBC can rule this out, by resting its ports or checking the source.

**Tests.** `ArpTest.ReportsTheDelayOfASlowReply`, `EndpointReuseTest.DrainOutlastsTheMeasuredDelayOfItsSbc` and `DrainIncludesDelayBeyondTheGatewayOnlyIfTheSbcAnswersProbes`.
