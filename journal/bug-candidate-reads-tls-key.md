# A candidate build's replica got the TLS key that a renewal had replaced

- **Found by** independent model testers at a488f1a.
- **Symptom.** `service test -- PROGRAM` read the key that the live service still used.
- **Cause.** The candidate read the running build's files from disk again, and substituted only the current key.
- **Fix.** The agent names the files that it has substituted, and the candidate substitutes their keys too. It also
  omits files that have become private.
- **After a restart.** An old key in a listed directory was an ordinary file for the next supervisor. The agent now stores a digest of each
  key and certificate that it loads (`update_tls_history`), and replicas get the throwaway pair instead of former ones. The certificate
  is replaced too, or a service that still loads the old pair would have no replica.
- **Limit.** A key that no agent of version 0.5.0 has loaded is an ordinary file.
- **Test.** `test_candidate_replica_lacks_the_key_that_a_renewal_has_replaced`, `test_replica_lacks_a_replaced_tls_key_after_a_restart`,
  `test_replica_starts_with_a_former_identity_that_the_service_still_loads`.
