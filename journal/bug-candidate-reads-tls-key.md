# A candidate build's replica got the TLS key that a renewal had replaced

- **Found by** independent model testers at a488f1a.
- **Symptom.** `service test -- PROGRAM` read the key that the live service still used.
- **Cause.** The candidate read the running build's files from disk again, and substituted only the current key.
- **Fix.** The agent names the files that it has substituted, and the candidate substitutes their keys too. It also
  omits files that have become private.
- **Open.** An old key in a directory that `files` lists is an ordinary file for the next supervisor. It never saw
  that key in use, and cannot tell it from a listed key that the service needs, such as one that signs tokens. A fix
  would store a digest of each past key; it has not been tried. The expected failure is
  `test_replica_lacks_a_replaced_tls_key_after_a_restart` in `tests/system/test_private_files.py`.
- **Test.** `test_candidate_replica_lacks_the_key_that_a_renewal_has_replaced` in `tests/system/test_tls.py`.
