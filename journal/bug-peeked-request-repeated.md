# A request that was peeked at ran twice

Found by independent model testers at a488f1a: `peeked_request_runs_twice`.

**Symptom.** A one-byte command was executed again after a crash.

**Cause.** The supervisor did not observe peeks of one byte.

**Fix.** It observes every peek. Each costs a ptrace stop, and a service that peeks, such as nginx with TLS, has only its accept queue resent after a crash.

**Tests.** `test_request_that_was_only_peeked_at_is_not_resent[recv-byte]`.
