# Spreading a proxy's calls over groups

**Problem.** Once any group takes any call, the proxy must pick one per dialog, keep it through a restart, and leave a group that refuses or is down.

| Option | Result |
|---|---|
| All groups in one set of the `rtpengine` module | It picks anew per `via-branch`, so a re-INVITE reaches another group ([7 of 20 calls failed](bugs/two-groups-in-one-proxy-set.md)) |
| The Call-ID's hash alone | Needs no header, but cannot try a second group, and a change of the list moves live dialogs |
| A table from Call-ID to group | A restart loses it |
| **The hash chooses; `Record-Route` and the signed `Via` parameter remember** | Chosen |

One message has neither header: the ACK of a failed first INVITE, which deletes a call whose failure the proxy could not report. Sending that `delete` to all groups would cost one
command per group for every busy signal, and 2 s for a group that is down. It goes to the hash's group, or to the one that a small table remembers for calls that have moved.
If a restart has lost that entry, the relay reaps the call.

**A group that is down would stop the others.** Each command to it blocks a worker for 2 s. With a quarter of 5,000 calls/s, the BYEs alone would need 2,500 workers. The module's own
disabling of a node does not help, because the file turns it off so that a takeover costs no call. Avoiding the group for a fixed time would block all workers again at each expiry, and
delay its return. So after a timeout one command at a time probes the group. The module returns the same code for a timeout and a refusal, so the script compares whole seconds:
a refusal takes under 1 s.

The first version treated any negative result of `set_rtpengine_set` as an unknown set. It is -2 while the set's node is disabled, so a group never got a command again after one
timeout. The test passed, because it ended before the group returned.

**Not solved.** An INVITE without SDP gets its `Record-Route` before any relay has seen the call.
