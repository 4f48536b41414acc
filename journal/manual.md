# The manual

## The problem

A carrier's evaluation of 0.2.0 found that three quarters of the README were known issues, that the pages to which the guide sends operators were protocol specifications, and that nothing covered
moving from rtpengine or diagnosing one call. By 0.3.0 the pages had grown to 57,000 words in one directory.

## Options

| Option | Result |
|---|---|
| Cut the pages to a third | Rejected. Most sentences state a limit, a timer or a format that is true and is written nowhere else |
| Move whole pages into `operator/` and `design/` | Rejected. `failover.md`, `media.md`, `network.md`, `ng.md` and `agent.md` each mixed both, so either reader would still meet the other's text |
| Split those pages by reader, and keep the operator's half under the old name | Chosen. Links from the guide, the runbook and example files stay valid, and the protocols' text moved almost unchanged |

So the total hardly fell, but an operator now reads less: `failover.md` went from 3,750 words to 1,600, `ng.md` from 4,070 to 1,600, and `media.md` from 3,630 to 1,500.

## Known issues

The target was a list of at most 15 lines, none of which loses, misdelivers or answers wrongly. The README now has one line per cause, which meets the count by grouping and not by fixing:
`docs/known-issues.md` keeps every trigger and test. **The second half of the target is missed.** Some lines still misdeliver audio or lose digits, and they come first.

The README and `guarantees.md` each had a list of issues without a test, in other words and with 14 entries in common. Those are now in one place. `guarantees.md` keeps the exceptions that were chosen.

## What trying the commands found

The page on diagnosis was written against a running lab, with one call that lost 5% of its packets and one that sent from a wrong port.

- A first `jq` filter failed on a ringing call, whose second leg has `"remote": null`.
- I first explained the refusal `no_standby` as a lack of journals, as the runbook did. The code gives it only at feature level 0.
- `PATCH` with `service.record` works on an ng call and outlasts a re-INVITE, so it serves as a capture of one call.
