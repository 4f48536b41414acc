# A 200 that overtook a refused 183 left a call without media

**Found by** the project's own tests, and reproduced in 11 of 20 calls by an independent tester of the clients.

**Symptom.** The callee sent a 183 whose SDP the relay refuses, and at once a 200 without SDP. The call stayed up without media, and got no BYE.

**Cause.** Two workers of Kamailio handle the responses in parallel. Only the one for the 200 looked for the refusal, which the other had not recorded yet. The test waited for that record, and so hid the race.

**Fix.** Each worker records its response and then looks for the other's, so at least one sees both and ends the dialog. A late refused 183 cannot end a good call, because the relay refuses no SDP of a completed exchange for good.

Ending every call whose 200 finds no answer was rejected: an acceptable 183 can be overtaken in the same way, and its answer then still takes effect.

**Cost.** One table entry for 212 s per first 2xx without SDP.

**Test.** `test_sip_refusals.py::test_final_response_without_sdp_overtakes_a_refused_early_answer`.
