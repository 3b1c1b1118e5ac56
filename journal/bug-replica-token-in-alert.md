# An alert held a token that opened the live service

- **Found by** independent model testers at a488f1a.
- **Symptom.** The first host's service accepted a signed token from the alert.
- **Cause.** The sent script kept the replica's value in each binding, and a replica shares the service's signing
  secret.
- **Fix.** Bound values of 4 bytes or more are overwritten. Each verifier fills in its own replica's.
- **Test.** `bindings_found_in_one_replica_are_filled_by_another` in `tests/binding/token_formats_test.cpp`.
