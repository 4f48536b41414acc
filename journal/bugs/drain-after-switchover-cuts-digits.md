# A drain just after a switchover cut or lost digits

**Found by** an independent test of [the fix for the opposite order](drain-with-switchover-cuts-digits.md): 3 lost digits and 18 without an end in 17 operations.

**Cause.** A successor drops a new engine's digit if its predecessor may have begun it under another timestamp. That applies until it has seen the digit from the previous engine, and to a
digit without a marker during a stream's first ten packets. With 40 simulated calls, a drain within 20 ms dropped 7 to 61 packets of digits, and one after 180 ms a whole digit.

**Fix.** The successor drains no engine for its first 250 ms. The calls of a failed engine still move at once. The same test then had no lost digit in 18 operations, and 2 transcoded
ones without an end; separate drains and switchovers had 1 in 15.

**Cost.** A drain, or the move from a lossy engine, takes up to 250 ms longer after a switchover. With a ptime above 20 ms, ten packets outlast the delay, so the rarer second case remains possible.

**Test.** `DrainAfterSwitchoverTest.CutsNoDigit`.
