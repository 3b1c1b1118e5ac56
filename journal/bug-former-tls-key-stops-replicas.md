# A former TLS key beside a renewed certificate stopped all replicas

- **Found by** a model tester at 88ef8d1d.
- **Symptom.** Replicas of nginx exited with "key values mismatch". Version 0.4.0 started them.
- **Cause.** The former key was replaced, but its renewed certificate had no recorded digest and stayed.
- **Fix.** The agent also records a digest of each certificate's public key, and any certificate of a former key is
  replaced.
- **Test.** `test_replica_starts_with_a_former_identity_that_the_service_still_loads`.
