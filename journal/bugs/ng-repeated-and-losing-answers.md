# A repeated or losing answer took another call's port

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** One SIP message was lost and retransmitted after its port had gone to a new call: a canceled fork's 200 to an UPDATE, or the
200 of an earlier re-INVITE. All 125 packets of the first caller reached the new call, and both calls stayed silent. A repeated ACK put
a call back on hold, and a losing fork's late answer took the media from the winner.

**Cause.** Every answer connected its dialog and claimed its endpoints. A dialog remembered one earlier via-branch, and none for offers.

**Fix.** A call keeps hashes of its last 64 SDPs and via-branches. Only an SDP that cannot be a retransmission takes an endpoint, and the
claim is chosen per leg. No early dialog is connected once another is accepted, and an answer to a re-offer does not connect a dialog that
has lost the call since that offer.

**Failed attempts.** The random test broke the first version twice. A repeated UPDATE of a deleted fork passed for a new fork, because no
fork had its via-branch. A late 183 passed for the current answer, because a repeated offer had made its SDP the sender's latest.

**Cost.** 8 bytes of dialog state per distinct SDP and request, at most 1 KiB per call.

**Tests.** `tests/ng/late_message_test.cpp`, `tests/ng/random_flow_test.cpp`, `tests/system/test_sip_retransmissions.py`.
