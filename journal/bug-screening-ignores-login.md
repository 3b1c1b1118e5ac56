# Screening ignored `replica.login`

Found by independent model testers at a488f1a: `screening_ignores_replica_login`.

**Symptom.** Every variant behind a login reached the service.

**Cause.** Only the replay of scripts replaced the login, so screening replicas refused every client.

**Fix.** `LoginTranslator` applies the same replacement to a stream. A replaced request also runs as the client sent it, because it may be the exploit.

**Cost.** One more isolated run for each request that holds credentials.

**Tests.** `test_variants_are_blocked_if_they_repeat_a_number_or_need_a_login`, `LoginTranslator`.
