# A silent stream steps by up to 29

**Found by** `test_joint_crash_of_relay_and_engine_is_heard_only_as_the_outage`, which saw steps of 26 and 27 on an overloaded host.

**Cause.** A position's limit grows with its age, whether or not the stream sends. A stream that has been silent since the report steps by
17 plus one per 20 ms of that age. The report can be 120 ms old at the crash, so the step exceeds 25 if the election and any stalls
add 60 ms. The test's streams of one packet per second normally step by 19 to 23.

**Failed attempt.** Capping the limit at 24 above the position kept every step at 25 or less. But a sender at twice its nominal rate
then reaches the limit within a position's lifetime. It needed 15 commits instead of 2, and a packet waits for each. That is worse than
four more packets in the receiver's loss count, so the change was not kept.

**Test.** `StreamLimit.SequenceStepOfASilentStreamIsAtMost29WhileItsPositionIsValid`.
