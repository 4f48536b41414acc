# With several groups, a script's media commands went to group 0

**Found by** a review of the rtpengine module's source. The documented hold music failed with `Unknown call-id` on every other group. A script that ignored the result of `block_dtmf()` forwarded the digits.

**Cause.** The module uses set 0 unless the message has selected another, and `pomona.cfg` did that only just before its own commands.

**Fix.** `POMONA_RECOVER`, which every request passes first, selects the call's set. It runs before `loose_route()`, so it reads the `Route` header. A public route was rejected: existing scripts would have stayed wrong.

An independent tester found two gaps in the first version. A group that had returned kept its mark until the next offer, so its first command still went to group 0; the mark now counts only until its time.
And the documented hold music bypassed the limit for a group that is down, and blocked every worker; those lines now use `POMONA_BEGIN_COMMAND` and `POMONA_END_COMMAND`.

**Test.** `test_media_command_of_the_operators_script_goes_to_the_calls_group`.
