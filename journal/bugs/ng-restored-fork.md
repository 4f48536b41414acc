# A restored fork sent audio to another call's port

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** A fork failed without a `delete`, and its port went to an unconnected fork of another call. When the first call fell back
to the failed fork, its audio reached that port, and the second call was silent after its 200.

**Cause.** Unconnected forks hold no endpoint, so the port looked free. The second call's 200 then yielded to the stale claim.

**Fix.** A restored early dialog's leg is unconfirmed, like one recovered from a stale copy: it gets no media until it sends to this call's
virtual port, and it yields its endpoint meanwhile. This needs no index of unconnected forks.

**Cost.** A restored fork that sends neither RTP nor RTCP hears nothing until its 2xx.

**Tests.** `LateMessage.AcceptedForkTakesItsEndpointFromARestoredOne`.
