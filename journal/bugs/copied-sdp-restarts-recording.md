# A retransmitted 200 started a stopped recording again

**Found by** two independent testers, of the clients and of the media.

**Symptom.** A call had `record-call=on`. After `stop recording`, a copy of its 200 made the engine record the rest of the call.

**Cause.** The proxy sends its options with each copy, and the relay applied them with every command. `metadata`, `route`, `cost` and `emergency` behaved alike.

**Fix.** An SDP of a completed exchange applies only options that no earlier message had. The first version of the fix applied none, and a tester of the fixes showed that this ignored a script which adds `record-call` in a second command. The first SDP of a re-offer or of an answer applies all. Any other message applies only those whose value differs from the last signaled one.

Skipping only the SDPs that change nothing would not have been enough: a copied INVITE or 183 takes effect again while its request is open, because a proxy may send it again with other options.

**Cost.** Up to 42 bytes of state in a call that has such options. Without the SIP keys and `via-branch`, a copy of a completed re-offer still looks like a new one.

**Tests.** `SipKeys.NoCopyUndoesARecordingCommand`, `Dialog.NoCopyUndoesAStopOfTheRecording`, `SipKeys.NewOfferStartsAStoppedRecording`, `SipKeys.SecondCommandForAResponseAddsAnOption`.
