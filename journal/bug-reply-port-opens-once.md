# A variant on a UDP reply port passed if the opening request works only once

Found by a model tester at b314f41.

**Symptom.** Four of four variants restarted a TFTP-like service that refuses a second upload of one name.

**Cause.** A replica that had screened the opening request got it again, and opened no port. The input then counted as harmless.

**Fix.** The screener reports the missing port, and the input runs in a fresh replica. If that opens one, the reused replicas are replaced. If not, the request is remembered and its transfers pass as before.

**Cost.** For such a service the shared replica is replaced up to once a second, and datagrams in between wait for fresh replicas.

**Test.** `test_variant_is_blocked_if_the_opening_request_works_only_once`.
