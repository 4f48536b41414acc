# A common X-NSE silenced a transcoded call

**Found by** an independent test with the SDP of Cisco gateways. Release 0.1.0 did not have the bug.

**Symptom.** The caller offered PCMU and X-NSE, and the callee answered PCMA and X-NSE. The caller's answer had only X-NSE. With the example proxy, this
happened at the first session refresh.

**Cause.** Every format but events, comfort noise and redundancy counted as a codec, so the two sides seemed to have one in common.

**Fix.** The decision to transcode ignores a list of signaling, fax and repair formats. They still pass in a call that has a common codec.

**Rejected.** Ignoring every unknown name needs no list, but would transcode, or refuse, a call that can pass a common codec such as iLBC.

**Test.** `Negotiation.CommonSignalingFormatDoesNotPreventTranscoding`.
