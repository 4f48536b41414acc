# One old packet followed newer audio, after a switchover or a second pin

**Found by** the simulation, once other fixes had changed its schedules: seed 187 of `--http-only`, and seed 23 of `--basic-faults --http-only`. Seeds 53208, 57106 and 59669 had shown the first case in release 0.3.0.

| Trigger | Cause | Fix |
|---|---|---|
| A switchover on a lossy link loses the final report, and a copy of a sent packet reaches the successor | A switchover must lose nothing, so `check_first_audio` gave every late packet a new anchor | Without a final report, late packets are dropped for 45 ms |
| A call moves twice within a commit, and a packet that was overtaken before the second move arrives after it | Lateness across pins was judged only for the committed anchor's source. The second pin had canceled the local anchor, and with it the only record of its source | The stream keeps the SSRC of its local anchor |

**A wrong first version** dropped late packets whenever the report was missing. An active that has sent no packet of a stream has no report either, and then passes on the stream's first packets, which a switchover must not lose.
So the drop does not apply within 45 ms of the anchor's time, nor if the latest report said that nothing was sent. A lost report in those two states can still let one copy through. A final report for such streams
would close that, and needs a new kind of report.

A member for the SSRC would have added a cache line to each leg. The steady state's own member is free while the fast path is closed.

**Cost.** A switchover whose final report is lost loses up to 45 ms of that stream.

**Tests.** `StreamLimitTest.SwitchoverWithoutAFinalReportRepeatsNoPacket` and `RepinTest.OvertakenPacketIsDroppedAfterAFurtherPinHasCanceledTheAnchor`.
