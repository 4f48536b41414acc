# A recorded call could not return from T.38 to audio

**Found by** an independent tester of the clients.

**Symptom.** A fax offer had `m=image` and then `m=audio`, and the answer took only the image. The next offer, with audio on the first line, was refused, and a late offer ended the call. Without a recording, that audio silently became an opaque stream.

**Cause.** Audio stayed opaque if a further pair of legs carried its line, whatever that pair carried.

**Fix.** It stays opaque only if that pair carries unencrypted audio, and the call has no service that needs the payload. There is no cost.

**Test.** `OpaqueStream.AudioOnTheLineOfAFaxOrOfSrtpIsPlain`.
