# SDP passed the example proxy unrewritten

**Replaced.** [The stateless script](../stateless-proxy.md) has replaced that example, and keeps this fix.

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** A 200 that was retransmitted after 5 s, SDP after a binary ISUP part, and `multipart/related` kept the sender's address, so
the call was silent.

**Cause.** A response without a transaction skips `onreply_route`, and `sdp_content()` does not find SDP in those bodies.

**Fix.** A core `reply_route` rewrites or declines such a response. A longer `wt_timer` would have taken six times the memory. Multipart
bodies are also searched for an audio line.

**Cost.** `multipart/related` and `multipart/alternative` are refused, because Kamailio's module cannot rewrite them.

**Tests.** `test_final_response_that_outlives_its_transaction_is_rewritten`, `test_sdp_after_a_binary_part_is_rewritten_or_declined`.
