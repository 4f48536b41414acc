# Codec options gave other results than in rtpengine

**Found by** a comparison with plain rtpengine.

**Cause.** The options had been written from rtpengine's manual, and no test compared them with the program. I sent 40 combinations of offer, options and
answer to rtpengine 10.5. `Negotiation.CodecOptionsSelectTheFormatsThatRtpengineSelects` has those that matter.

| Input | Before | Cause | Now |
|---|---|---|---|
| A transcoded call in which both sides list `CN` | Comfort noise was removed | The answer kept only the codec and events. The agent already forwarded it | Kept, if the clock rates agree |
| `mask-all` or `strip-all`, then `transcode` of an offered codec | It kept its position | `transcode` exempted it from removal | It is removed, and returns in the options' order |
| `transcode-CN`, `-GSM`, `-G723`, `-AMR`, `-speex` | The offer failed | Only the HTTP API's six codecs were known | Added |
| `transcode` of a codec without an encoder | The offer failed | | A `warning`. rtpengine ignores it |
| `consume` | The offerer did not get the codec | The manual calls it "identical to `mask`". The program also accepts the codec | `mask` and `accept` |
| `consume` or `accept` of `telephone-event` or `CN` | No effect | Only a voice codec could be accepted | Answered |

**Differences that stay.**

| Input | rtpengine | Pomona, and why |
|---|---|---|
| Options that leave no codec | Forwards the original list | An error: the script has forbidden those codecs |
| `mask-opus except-opus` | Masks it | Keeps it, as documented since the first release |
| `offer` without `strip` or `mask` | Keeps the order, against its manual | Follows the manual |

## The same SDP twice in one body

The second description's session lines counted as part of the first one's stream. So the generated `a=rtpmap` lines followed the second `v=0`, and the second
`c=` line replaced the first one's address. rtpengine carries both descriptions. Declining the second with port 0 would leave a body that RFC 8866 forbids, so it
is removed, and the `warning` says so, as it now does for each other part that the rewriter declines.
