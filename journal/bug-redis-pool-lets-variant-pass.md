# Binary Redis values let a variant on a pooled connection pass screening

- **Found by:** A model tester at 48b65cd6. 0b26e6f7 and 0.4.0 have it too.
- **Symptom:** Eight connections each send 100 `GET` and `SET` commands with binary values. The first variant then reached the service and cost a restart, in 3 of 3 runs.
  With text values, 8 of 8 were blocked. Status warns that replicas cannot follow, so this is within the boundary of P8, but falls short of F10.
- **Cause:** `find_binary_values` bound the digits of a bulk length, and a translated request broke the replica's framing.
- **Attempt:** 0bd05f58 bound neither a leading decimal length nor the final delimiter. A variant then passed in 4 of 12 runs. It [hid exploits](bug-decimal-length-hides-token.md), so it was undone.
- **Fix:** **Open.**
- **Test:** The scenario `redis_pool_lets_variant_pass` is an expected failure.
