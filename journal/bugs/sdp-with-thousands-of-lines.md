# An SDP with thousands of lines got no reply, or held a thread for 130 ms

**Found by** an independent tester of the clients, as two leads.

**Symptom.** An offer with 5,000 `c=` lines created its call and got no reply. One with 900 session attributes and 580 `m=` lines took 130 ms to parse, on a thread that may be the control thread.

**Cause.** Only the size of an SDP had a limit. Its rewritten form can be eight times as large, which no datagram holds, and each stream is read with all lines of the session.

**Fix.** An SDP has at most 1,024 lines and 64 `m=` lines, and the declined form of a refused one ends at 16 KiB.

**Cost.** A larger SDP gets an error.

**Test.** `SipKeys.SdpWithThousandsOfLinesIsRefusedWithinOneDatagram`.
