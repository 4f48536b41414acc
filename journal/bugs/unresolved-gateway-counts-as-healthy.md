# A relay that had never reached its gateway counted as healthy

**Found by** an independent test of the operator's tools.

**Symptom.** A standby without a path to its gateway was `partial_media` until it was restarted. It then counted as healthy, took over,
and silenced all 40 streams without handing over. A mistyped `media.gateway` did the same.

**Cause.** The gateway's silence was measured only once its MAC was known.

**Fix.** An unresolved gateway is polled too, by broadcast.

**Cost.** Five more broadcasts per second while it is unresolved. A relay whose `media.gateway` names no host is now unhealthy, even if no SBC is behind it.

**Test.** `PathMonitor.NoticesAGatewayThatHasNeverAnswered`.
