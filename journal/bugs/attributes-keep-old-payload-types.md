# Attributes kept old payload types, and a=maxptime was ignored

**Found by** an independent tester who tried situations from public bug reports.

**Symptom.** A renumbered V.152 format kept its old number in `a=gpmd`, so fax was declared as voice. If the codec was also listed for voice, the V.152 format was left out. `red` named payload types that were not in the SDP. A leg with `a=maxptime:10` got packets of 20 ms.

**Cause.** The rewriter copied all attributes that it did not generate. Two formats of one codec were taken for the same. The parser read only `a=ptime`.

**Fix.** The rewriter maps every reference to a format: `a=gpmd`, `a=rtcp-fb`, the lists of `a=mptime` and `a=maxmptime`, and the parameters of `red` and `rtx`. A format records whether it is for voiceband data, and is matched with one of the same use if there is one. A leg's ptime is limited to its `a=maxptime`.

**Rejected.** Treating voiceband data as another encoding would transcode a call whose answer omits `a=gpmd`.

**Tests.** `RenegotiationTest.GpmdFollowsARenumberedPayloadType`, `ParametersOfRedFollowARenumberedPayloadType`, `VoiceAndVoicebandDataOfOneCodecStayApart`, `EveryAttributeFollowsTheFormatsOfAReoffer`, `TranscodedLegObeysMaxptime` and `PtimeOptionObeysMaxptime`.
