# The simulation reported a timestamp step that was right

**Found by** seed 1421 of `chaotic_restart`: a step of 1,844 ms after 1,026 ms.

**Cause.** The sender changed from 8 to 48 kHz and back, and the guard dropped all of its 164 ms at 48 kHz. The relay had counted that
time at 48 kHz, as RFC 7160 requires. The checker knew only the rates of the two packets around the gap.

**Fix.** The checker also gets the clock rate of each audio packet that a relay sent and that the guard or the relay's link dropped.
