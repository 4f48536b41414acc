# The Kamailio script dropped messages with a trailing CRLF, and passed a second SDP part

**Found by** an independent tester of the clients.

| Message | Effect | Cause | Fix |
|---|---|---|---|
| No body, and a CRLF or NUL after the empty line | Every copy of a 180 or ACK was dropped | `sdp_content()` measures the body by the datagram, and the module's failure then looked like an outage | A body counts only if it has a character other than white space |
| `multipart/mixed` with two SDP parts | The second reached the other side with its sender's address | The module rewrites only the first | The script counts the `o=` lines, and rejects or drops such a message. It cannot use a regular expression, which stops at the NUL of an ISUP part |

**Tests.** `test_bytes_after_a_message_without_a_body_are_no_sdp` and `test_message_with_two_sdp_parts_is_not_forwarded`.
