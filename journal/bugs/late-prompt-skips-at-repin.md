# A prompt that started late skips ahead at its next re-pin

**Found by.** An independent check of clients' recorded audio.

**Symptom.** After a setup that rtpengine delayed by 250 ms, a drain cost the prompt 12 of its 100 packets.

**Cause.** The engine plays a new prompt from its first sample however late it starts, but the relay counted the position
from the request.

**Fix.** The engine reports a delay of 20 ms or more in `PromptStart`, and the active commits it as the call's
`service_start_time`. The call's version does not change.

**Cost.** One more rule update per late prompt. A report that a takeover interrupts is not repeated.

**Tests.** `test_prompt_with_a_slow_setup_resumes_where_it_was`, `PromptStartTest.*`.
