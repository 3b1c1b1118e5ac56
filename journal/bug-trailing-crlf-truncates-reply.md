# A CRLF after a POST body truncated the reply

Found by independent model testers at a488f1a: `trailing_crlf_truncates_reply`.

**Symptom.** 12 of 15 replies of 10 MB ended early with a reset.

**Cause.** The CRLF was held as an incomplete request for 100 ms, so the service closed with it unread.

**Fix.** Empty lines that arrive with an HTTP request belong to its frame. Under `line` and `length-prefixed` framing, further bytes are by definition the start of another request, and are still held.

**Tests.** `keeps_empty_lines_with_the_http_request_that_they_follow`.
