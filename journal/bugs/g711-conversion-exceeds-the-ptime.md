# PCMU to PCMA kept packets that exceeded the receiver's ptime

**Found by** an independent tester, from a public bug report.

**Symptom.** Both legs signaled 20 ms, one sent 40 ms, and the other got 40 ms. With any other pair of codecs it got 20 ms.

**Cause.** The route maps the bytes in place if the signaled ptimes agree, and never looked at the packets.

**Fix.** A longer payload is divided. From then on the stream goes through the converter, which renumbers it.

**Cost.** One comparison per packet.

**Test.** `IrregularSenderTest.G711ConversionDividesPacketsThatExceedTheReceiversPtime`.
