# An INVITE without SDP failed for the whole wait for a missing engine

**Found by** an independent test of the fixes to the ng protocol.

**Symptom.** After all relays and one engine had crashed, ordinary setups succeeded from 33 s on. Offers in a 2xx still failed
after 130 s, those of emergency calls too.

**Cause.** Such an offer has a to-tag, so the relay took it for a re-offer of a call that the missing engine might have.

**Fix.** An offer with the flag `final` or `provisional` is admitted like a first offer. That alone left a delay of 20 s, because the
example proxy's probe before the 2xx still failed. A probe that succeeded for every unknown call would end the calls that a late copy restores.
So the proxy remembers which INVITEs have no offer yet, and adds the flag `new-call` and their priority to the probe. For an unknown
call, that probe fails only during an outage that would refuse its setup.

**Limit.** An offer with a to-tag and without flags cannot be distinguished from a re-offer, and is refused.

**Tests.** `FrontEnd.*StartsACallWhileAnEngineIsMissing`, `FrontEnd.ProbeOfANewCall*`.
