# Transcoded calls that rang, or came in a burst, took the reserve

**Found by** an independent tester of the system's limits. The burst was found by reading the code for the fix.

**Symptom.** With 15 offers per second that rang for 3 s, three engines filled completely, and 25 of 75 calls stayed silent after the crash of one.

**Cause.** An unanswered call counted as an untranscoded one, and its answer was compared only with the whole capacity. Also, an engine reported the work of new calls only every 50 ms, so all setups of a burst were admitted at a cost of 1.

**Fix.** The first offer stores its possible conversion in the call, and the engine counts the most costly form of that until the answer. The engine sends its lowered quota before it accepts a session, and the relay undoes a setup that no longer fits beside the reserve. See [work-and-cost.md](../work-and-cost.md).

**Cost.** A ringing call holds capacity that its answer may not need, and its offer waits for the engine's acceptance. A full pool refuses such a call at its offer instead of its answer.

**Tests.** `CapacityTest.RingingCallIsChargedForItsTranscoding` in `tests/native`, and `WorkAdmissionTest.BurstOfSetupsLeavesTheReserve`.
