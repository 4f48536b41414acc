# HTTP requests wait without a deadline

**Found by.** Independent tests of the core and of the API.

**Symptom.** A new active that reached no engine on the media network answered no call request. While commits waited,
connections that their clients had closed stayed open and used up the connection limit.

**Cause.** Only some of the waits behind a request had a timeout, and a connection with an unanswered request had none.

**Fix.** The connection answers 503 `timeout` after 6 s plus the configured waits, whatever the request waits for,
including a stalled control thread. That also releases abandoned connections.

**Tests.** `Connection.AnswersOverdueRequestsAndDiscardsTheirLateResponses`.
