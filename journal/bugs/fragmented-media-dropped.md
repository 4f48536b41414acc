# Fragmented RTP was dropped, and so was RTCP with one wrong bit

**Found by** a test with inputs from other relays' bug reports.

## Fragments

**Symptom.** G.711 at a ptime of 80 ms, over a path with an MTU of 576, was silent. Its drops counted as `other_destination`.

**Cause.** Only ng requests were reassembled.

**Fix.** Only the first fragment has a port, so all go to worker 0. It reassembles the packet and passes it, as one frame, to the worker that owns the leg, where it meets
the usual checks. Hosts that may send ng keep their own table, so a flood from elsewhere displaces no request.

The timeout is 100 ms instead of ng's 500. Without a UDP checksum, a reused Identification could join the header of one call to the audio of another (RFC 4963). At 100 ms, a sender's
counter wraps only above 655,000 packets per second to one address.

**Rejected.** Forwarding the fragments as they are: the tunnel header and the rewriting change the first one's size and the checksum. Reassembly in XDP: it has no place to keep a frame.

**Tests.** `FragmentTest`, `KernelForwardingTest.ForwardsFragmentedPacketsBetweenWholeOnes`, `test_fragmented_audio_arrives_whole`.

## RTCP

**Symptom.** A sender report was dropped if the SDES after it had the padding bit and no padding.

**Cause.** The parser refused a whole compound for any fault in any of its packets.

**Fix.** Padding counts only if the packet has room for it beside its mandatory fields, which also covers a padding bit on the first packet of a padded compound. The packets before a malformed one are kept.

**Tests.** `Rtcp.IgnoresAPaddingBitWithoutPossiblePadding`, `KeepsThePacketsBeforeAMalformedOne`.
