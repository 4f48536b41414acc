# When an update is answered

## The problem

Two CI runs failed in `test_negotiation.py`, each on the first packet after an ng answer: once it kept the sender's payload type 97, and once it
passed as PCMA to a leg that accepts only PCMU. The packet had met the call's previous description.

A loop that sends one packet as soon as the answer returns showed it in 14 of 800 calls, on a busy machine with XDP and `pomona-engine`: 8 of 400
that had an engine since their offer, and 6 of 400 with direct calls allowed.

## The cause

"The engine has it" and "the relay has it" both meant a control thread.

| Stage | What could overtake the update |
|---|---|
| Engine | The receipt left when the session was queued for the media thread, which reads packets before commands, once per tick |
| Relay | The response left when `SetLeg` was queued for a worker. Until that worker's next poll, the kernel forwards by the old rule. This was read in the code; the loop does not tell the two stages apart |

A new session does not have the first problem, because the media plane holds packets that name no session.

## Options

| Option | Result |
|---|---|
| Apply commands before packets | Not tried. It narrows the window, but loses the last packets of a session that ends |
| Put the version in the tunnel header, and hold packets that are ahead | Not tried. It changes the tunnel and the kernel's flow, and does nothing for direct calls |
| The engine lists an update as pending until its media plane reports it, and the response waits for a worker barrier | Chosen: 0 of 800. It reuses the receipts and barriers, so the protocol is the same |

An update of a call with an engine now takes up to one tick longer. All updates of one poll share a barrier, which runs while the engine answers.
Setups wait for neither. The added latency was not measured.
