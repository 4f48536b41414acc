# With seven forks, the caller was connected to a fork that had not accepted

**Found by** an independent tester of the clients.

**Symptom.** Seven forks answered a VoLTE offer in reliable 183s, and the first one sent its 200 without SDP. The last fork then got the caller's audio for the whole call.

**Cause.** Seven dialogs exceeded the 16 KiB of state, so the first was evicted without a trace. Its tag was then unknown, and any unknown tag in a 2xx without SDP was taken for a gateway's changed tag.
The same guess also connected the wrong fork after a proxy's timeout had ended the right one, and whenever several forks had answered.

**Fix.** A new tag continues a dialog only if no other answerer is possible: no other fork has answered, the tag is not that of an ended dialog, and nothing has been evicted. Otherwise the 2xx has no answer, and the call has no media.
A tester of the fixes then showed the same result for a fork whose 183 had never reached the relay. So the tags of 1xx without SDP count too, and the script names its own branch with the key `fork-branch`.
A fork behind a later proxy that sends nothing but such a 2xx still looks like a changed tag.
The limit is 80 KiB until the first 2xx, which holds all 32 dialogs of that offer. After the 2xx, the other forks are evicted down to 16 KiB as before.

**Options.** Storing the offer once per INVITE was the first idea. But the two legs of a dialog are twice the size of its offer, so by that estimate it would have reached about ten forks, and needed a new stored format. Compression would need one too. The larger limit needs none.

**Cost.** Each command of a ringing call with 30 such forks writes about 70 KiB to the log. A gateway that changes its tag after another fork has answered now gets no media, instead of a guess.

**Tests.** `SipKeys.FirstOfManyForksWithManyFormatsAcceptsWithoutSdp`, `SipKeys.EvictedForkIsNotTakenForTheConnectedOne`, `SipKeys.ForkThatHasTimedOutIsNotTakenForTheConnectedOne`, `SipKeys.NewTagContinuesADialogOnlyWithoutASignOfAnotherFork`, `Dialog.NewTagContinuesNeitherOfTwoEarlyDialogs`.
