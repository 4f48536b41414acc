# A session refresh ended the options of the first INVITE

**Found by** an independent tester who tried situations from public bug reports.

**Symptom.** After a refresh without options, the conversion of digits to tones ended and the digits were lost, and `ptime=20` gave way to 30 ms. Reading the code showed the same for stripped and masked codecs, `rtcp-mux`, the profile, `SDES-off`, `single-codec` and `replace-origin`.

**Cause.** Each offer was negotiated only from its own command. The one exception was the other leg's voice codec.

**Fix.** A completed exchange stores its options with the party, in five groups. A later SDP inherits each group of which its command has none, reversed if the other party offers.

**Rejected.** Deriving the options from the legs needs no state, but cannot show which codecs were hidden, nor whether a ptime came from an option. Inheriting the codec masks without a condition would transcode a fax that switches to G.711, so an offer without its sender's codec does not inherit them.

**Wrong guess.** That exemption first held for one offer only. An independent tester of the fixes saw that the next refresh then masked G.711 in the middle of the fax, so such an exchange now replaces the stored group. `RenegotiationTest.RefreshDuringAFaxInheritsNoMask`

**Cost.** A call with such options stores their text twice. A script that omits options on purpose, to end them, must now send another option of the same group. Calls from release 0.3.0 have nothing stored, and behave as before.

**Tests.** `SessionRefreshTest.ChangesNeitherTheLegsNorTheSdps`, with 17 sets of options; `RenegotiationTest.SessionRefreshKeepsTheConversionOfDigitsToTones`, `SessionRefreshKeepsThePtimeOption`, `PartyThatGivesUpItsCodecInheritsNoMask` and `OptionsOfARejectedReofferAreNotInherited`.
