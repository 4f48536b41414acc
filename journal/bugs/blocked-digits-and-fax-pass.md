# Blocked digits and fax datagrams passed

**Found by** an independent tester of the media commands, and by a review of the assumptions about T.38.

| What passed | Cause | Fix |
|---|---|---|
| A digit in `red` that was still down at `unblock DTMF`, and later packets' repetitions of it | The blocker followed digits by the outer payload type | It checks each block as the packet that it would have been alone. A repeated block of blocked audio is dropped too |
| A digit that lasted into its second RFC 4733 segment, after 1.36 s at 48 kHz | A digit was identified by its timestamp, which each segment changes | An unmarked event with the same key continues a digit without an end, if it starts where that one stopped |
| 31 of 256 T.38 datagrams during `block media` | `rtcp_mux` marks a UDPTL leg as having one port, and the forwarder then took the low byte of its sequence number for the type of RTCP | The data plane gets `rtcp_mux` only for streams on RTP |

The engine had the same blind spot: it passed `red` unchanged if only the voice codecs had equal payload types, so a receiver with another number for `telephone-event` got no digit. It now compares every format.

**Cost.** A packet is dropped whole. A sender that repeats earlier digits in `red` therefore also loses the digits that it sends within about 2 s of a blocked one. Removing single blocks would need a copy of the packet
in the forwarding path.

**Tests.** `BlockingTest.DigitInRedundancyStaysBlockedAndSoDoItsRepetitions`, `RedundancyDoesNotRepeatBlockedAudio` and `LongDigitStaysBlockedInItsNextSegment`; `OpaqueRuleTest.OnlyStreamsOnRtpHaveMultiplexedRtcp`;
`ForwardingTest.RedundantBlockWithAnotherPayloadTypeAtTheReceiverIsRenumbered`.
