# Beyond 528 connections, requests in progress were closed without a response

**Found by** an independent tester of the system's limits.

**Symptom.** Of 1,000 teardowns on connections of their own, 472 got no response, and some of those had taken effect.

**Cause.** A new connection replaced the oldest that was not persistent, even if that had shown a token and waited for its result.

**Fix.** Only a connection without a token is replaced, and only after the requests that have arrived are read.

**Wrong guess.** With room for only eight connections without a token, 117 of the 1,000 were still closed before their request had arrived. They now have a share of their own.

**Cost.** Up to twice `max_connections` idle connections can be open. A client with a token can hold a descriptor for each of its requests in progress, until the response or its timeout.

**Test.** `SurplusConnectionTest.EachRequestInProgressGetsItsResponse`.
