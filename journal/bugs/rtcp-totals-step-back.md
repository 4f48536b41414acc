# RTCP totals stepped back

**Found by** independent tests of RTCP. A drain took the extended sequence number in a report from 65,575 to 64, and its loss from 12 to 0. A switchover
during comfort noise took a sender report's octet count from 32,003 to 241.

**Causes.** Every anchor counted as a new source, although behind a pass-through engine the source is the other SBC. And a new active estimated the octets as the packet
count times the size of its first packet.

**Fix.** The anchor's sequence offset has 32 bits and keeps the cycles while the SSRC stays. Loss is rebased only when this relay has seen the SSRC change. The mapping
has a linear bound on the octet count: the active reports no more, and its successor starts there.

**Cost.** The mapping's format changes. A stream whose payloads grow needs one more commit, and its count lags until then, for about a second. A takeover
can add octets that were never sent. A leg is no larger, because the anchor's time shrank to four bytes.

**Tests.** `RtcpTotalsTest`.
