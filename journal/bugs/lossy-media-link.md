# A relay or engine with a lossy media link kept its calls

**Found by** an independent test of partial failures.

**Symptom.** With 10% loss on the active's link, echo calls lost 36% of their packets for as long as the fault lasted. On an engine's link they lost 19%,
and that engine went on getting new calls. A switchover could select a lossy standby.

**Cause.** Every health check measured silence, and any reply ended it.

**Fix.** `LossEstimator` counts the gaps in the sequence numbers of each engine's probe replies. A relay with lossy paths to most engines has the health
`lossy_media`, which leads to the existing switchover. A lossy engine is drained, and is the last choice for new calls. It stays up, so its capacity still counts.
Either move needs a destination with under a quarter of the loss.

**Failed attempts.** At first the active compared only health values. It probes 17 times as often as a standby, so it noticed a loss on the whole network first, and
handed over for nothing. Heartbeats now carry the measured loss. The audit then showed two more needless moves: at 70% loss a standby's estimate waited for
a reply, and a restarted engine began with an estimate of 0. Unanswered probes now count in the comparison, and a new engine starts from the median.
The simulation showed a switchover well after the loss had ended, so a move also needs a loss in the last second. A drain also needs a current loss of 5%: in the audit,
the first lost probes of a new fault drained two engines that an earlier one had left lossy.

**Cost.** One field in the heartbeat. An overloaded worker loses probes too, so lasting overload can cause a switchover every 10 s. A drain splits recordings.

**Not fixed.** Round-trip loss below 5% moves nothing. Nothing measures loss between the relay and the SBCs beyond the links that the probes share with them.

**Tests.** `LossyLinkTest`.
