# An active without engines kept its role while the gateway was down

**Found by** an independent test of the handover.

**Symptom.** While `media.gateway` was silent or mistyped, an active that lost its paths to all engines stayed active, so the calls of on-link SBCs were silent too.

**Cause.** A silent gateway and silent engines are both `partial_media`, so no standby was healthier. The comparison of reachable engines applied only from `lossy_media` up.

**Fix.** It now applies to `partial_media` too. Handing over at once to a standby that reaches the silent path was rejected: a relay without engines and one without the gateway would hand over to each other forever.

**Cost.** With both faults, the calls are silent for about 1 s.

**Tests.** `SilentGatewayTest`.
