# A candidate build's replica got the TLS key that a renewal had replaced

- **Found by** independent model testers at a488f1a.
- **Symptom.** `service test -- PROGRAM` read the key that the live service still used.
- **Cause.** The candidate read the running build's files from disk again, and substituted only the current key.
- **Fix.** The agent names the files that it has substituted, and the candidate substitutes their keys too. It also
  omits files that have become private.
- **Open.** An old key in a directory that `files` lists is an ordinary file for the next supervisor.
- **Test.** `test_candidate_replica_lacks_the_key_that_a_renewal_has_replaced` in `tests/system/test_tls.py`.
