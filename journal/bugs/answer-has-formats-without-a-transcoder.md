# The offerer was answered formats that no engine converts, or that needed one without a reason

**Found by** independent testers of the clients and of earlier fixes.

**Symptom.** With iLBC in common, the offerer got only that, and no audio while the answerer sent the added PCMA. `G722/8000/2, PCMU` and `GSM, AMR` were refused at the answer. An answer with Opus and only `telephone-event/8000` needed an engine, although it was a subset of its offer.

**Cause.** The negotiation judged a format by its name and by rtpengine's encoders. It also always added the events at the codec's clock rate.

**Fix.** A read tells the front end which encoders the engines lack, and the offer stores that, so that a retransmitted answer gets the same reply. A format also needs a supported clock rate, channel count and payload layout. The offerer gets a convertible codec beside common ones that are not. Events keep the answer's clock rate if the codec is common and the offer has that rate.

**Tests.** `RenegotiationTest.CommonCodecWithoutAnEncoderDoesNotDisplaceTheTranscodedOne`, `TranscodingSkipsAFormatThatNoEngineSupports`, `TranscodingPrefersACodecThatTheEnginesHave` and `AnswerThatIsASubsetOfItsOfferNeedsNoEngine`.
