# An ACK that repeated its SDP crashed every relay

**Found by** an independent tester of the clients.

**Symptom.** An INVITE offered `0 96`, with 96 as `telephone-event`. The 200 answered with Opus as 96, and the ACK repeated the offer. The active dereferenced a null pointer, and the proxy's retransmissions did the same to each successor.

**Cause.** The offered `telephone-event` won payload type 96 in the callee's `sent_codecs`, which then had no voice codec. The validator accepted that list, as it did over HTTP. The ACK was negotiated against it, by code that assumes a voice codec.

**Fix.** If an answer has no offered codec, its own codecs keep their payload types. `validate_call` requires a voice codec in `codec` and in `sent_codecs` of each plain leg. An SDP that meets such a leg from release 0.3.0 gets an error.

**Cost.** An HTTP request whose `sent_codecs` has only `telephone-event`, `CN` or `red` now gets 400. A stored call with such a list keeps its audio, but its updates are refused unless they replace the list.

**Tests.** `SipKeys.UnofferedCodecKeepsAPayloadTypeThatTheOfferGaveToEvents`, `SipKeys.AckIsRefusedIfTheStoredCalleeSendsNoVoiceCodec`, `CallJson.ErrorsNameFieldAndValue`.
