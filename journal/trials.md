# Trials: asking other engines without moving the call

## Problem

When a call's engine refused an update, the relay moved the live call to each other engine in turn, and then undid the update. With 20 engines, one `play media` with a
misspelled file took about 110 ms, left the call on another engine, and added 19 recording parts. Fourteen such commands used up a recording's 256 parts.
Meanwhile the data plane and the engines already used the refused description: 52 packets went to a refused port in 10 updates.

## Options

| Option | Result |
|---|---|
| Let the call's own engine decide | Not built. An update to a costly codec would fail on a full engine while others have room |
| Move only for reasons that depend on the engine | Not built. The relay would classify error texts, and a pool of full engines would still pass the call around |
| A second pin in the rule, as a direct call has | Not built. It needs a new log command, and every reader of the pin would have two cases |
| A trial before every refusable update, on the own engine too | Not built. It doubles the sessions of each ng answer |
| **A trial on the other engines after a refusal** | The pin changes at most once, and only if the update succeeds |

A trial is an ordinary session, so engines of earlier releases and the agent answer it. It is in no rule. A new active's reconciliation ends it, and the call's engine repeats its refusal, which starts the search again.

## What was not obvious

- **The trial's token cannot become the pin.** That would save a session start, but a file that the trial had reported would never be listed. So a trial does not record, and the move gets a new token.
- **The data plane must drain the previous endpoint twice.** The table releases it with the update, but the leg sends there until the decision. The acceptance, or a teardown, starts a second drain.
- **In a fleet the previous endpoint is unsafe,** because its claim is released with the update. Such a leg is muted until the decision.
- **A call on an engine gets the new payload types at once.** The engine sends under them as soon as it accepts, which is before the decision commits.
- **An engine must never hold back a pause.** The relay takes any answer to that description as proof that the recording has ended.

## Cost

An update that only another engine can serve takes one more round trip to it. A leg's new endpoint takes effect with the second commit instead of the first. Every relay parses the previous
description of each tentative update.

An update that needs more capacity than its engine has, or a playback on a call of the agent, still moves the call before any engine has answered.
