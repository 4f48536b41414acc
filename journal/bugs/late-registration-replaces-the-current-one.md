# A late registration made a relay lose a healthy engine for good

**Found by** an independent record check under 60% loss on the control network. Release 0.1.0 has the same code.

**Symptom.** After the loss had ended, one relay showed the engine as disconnected until a process restarted. The agent had an open connection, and logged nothing.
Once that relay was active, one engine crash left 24 of 54 calls silent.

**Cause.** The agent gave up a connection whose last handshake message was lost, and registered on a new one. Its kernel went on retransmitting. The old registration
then replaced the new one, and the FIN behind it removed the engine. An agent sends nothing to a standby, so nothing showed the error.

**Fix.** A relay refuses a registration on a connection that it accepted before the current one. It has no cost.

**Test.** `LateRegistrationOnAnAbandonedConnectionKeepsTheCurrentOne`.
