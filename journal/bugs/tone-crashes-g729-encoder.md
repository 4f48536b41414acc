# One caller's tone crashed every engine

**Found by** a review of the assumptions about outside libraries, which then showed it on real processes.

**Symptom.** A PCMU party of a call that was transcoded to G.729 sent bursts of 1,296 Hz. Each burst ended an engine with SIGFPE, and the call moved on to the next one.

**Cause.** bcg729 1.1.1 divides by zero when it converts certain linear prediction filters. Debian 12 has no corrected package.

**Fix.** The engine calls the library's encoder and decoder under a SIGFPE handler that jumps back to the caller. That is safe because the library only computes during these calls: it imports nothing but memory functions, and allocates only in its constructors.
The faulty state is discarded, and a new encoder takes the same frame. A SIGFPE anywhere else still ends the process.

**Options.** Requiring a corrected library would remove G.729 from Debian 12, and both versions call themselves 1.1.1. Shipping a corrected one would copy its code. An encoder in a child process would cost system calls for each packet.

**Cost.** One `sigsetjmp` per frame, without a system call. After a fault, the receiver's decoder needs a few frames to follow the new encoder. rtpengine links the same library, and is not protected.

**Tests.** `CodecFaultTest.CallingToneIsTranscodedToG729`, `DivisionGuard.ContainsEverySignalInsideAndNoneOutside`. `encoder_fuzzer` gives every encoder tones, pulses, noise and clipped audio.
