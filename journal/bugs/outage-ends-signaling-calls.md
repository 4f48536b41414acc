# A 2xx during an outage ended its call

**Replaced.** The script that this file describes has given way to [a stateless one](../stateless-proxy.md), which closes the open cases below.

**Found by** an independent test of the ng protocol.

**Symptom.** With all engines paused for 4 s, the example proxy ended all 18 calls whose 200 arrived in the pause, even for an
unchanged session refresh. With 0.1.0's example they stayed silent. A pause of all relays could end an established call too.

**Cause.** The relay refused every update that no engine could store. A proxy cannot reject a 2xx, and takes any error or
timeout for refused media.

**Fix.** With a standby, an ng update takes effect as a teardown does, and its reply is `ok` with a `warning`. That includes re-offers,
because the relay cannot tell one from an offer in a 2xx. For timeouts and other transient refusals, the example queries an established
call before it handles a 2xx or ACK, and drops the message while that fails.

**Rejected.** Withholding the reply blocks the proxy's workers, and fails after 2 s all the same.

**Cost.** Such an update is lost if all relays fail before an engine returns. A 2xx or ACK with SDP in an established call takes one
more ng command. The 2xx to the first INVITE has [its own fix](outage-ends-ringing-calls.md).

**Still open.** An outage of over 2 s that starts between the probe and the command ends the call. Kamailio 5.6 can drop a 2xx only before it has
restored the transaction's flags, which the command needs. `test_outage_between_the_probe_and_the_answer_keeps_the_call` shows it.

**Tests.** `test_sip_outages.py`, `MergeTest.UpdateWithAFingerprintTakesEffectWhileAllEnginesAreSilent`.
