# On an XDP port, audio missed the 1 s deadline after all relays restarted

**Found by** an independent check of clients' records. Release 0.1.0 did not have the bug.

**Symptom.** A relay needed 0.7 to 1.1 s to start, and 6 of 8 takeovers came over 1 s after the restart. The audit missed it, because the segment loads no program.

**Cause.** The kernel's verifier checked 99,694 instructions of the forwarding program. A frame pointer outlived the checksum loop and had another proven range at
each exit, so no state was pruned. The loop over the last bytes was also checked once per number of 32-byte blocks.

**Fix.** The headers are summed before the loop (52,696 instructions), and the last bytes have a cursor of their own (12,677). Loading takes 0.1 s instead of 0.77 s.
In 7 restarts with empty runtime directories, every stream then resumed within 1 s. Linux 6.1 accepts the program too.

**Test.** `KernelForwardingTest.LoadsWithoutALongVerification`.
