# A lossy control network was worse than a dead one

**Found by** an independent record check.

**Symptom.** At 55% to 75% loss on the control network alone, healthy engines were declared down and standbys were evicted. At 75% every setup was refused for 35 s.
At 100% nothing happened, because all links went on over the media network.

**Cause.** A dialer closed its working link as soon as its own side of a new TLS handshake was complete. The new link has no path over the media
network until both Hellos have crossed the lossy one.

**Fix.** The previous link stays until the peer has answered on the new connection.

**Failed attempt.** At first the new link forgot the return path of the previous one. An independent test showed that a lost registration then still downed the engine.

**Cost.** Such a reconnection takes one more round trip.

**Tests.** `LinkIsReplacedOnlyWhenThePeerHasAnsweredOnTheNewConnection`, `RegistrationThatANewConnectionLosesArrivesByDatagram`.
