# Variants skipped the verifier and gained control

Found by a model tester at 0a55ba21. Version 0.4.0 does not have it.

**Symptom.** For a bug without an execution filter, a variant gained control if it was sent twice, if it used a second caller of the overflowing function, or if the service ran it 20 ms after its reply.

**Cause.** To [relieve the verifier](bug-uncovered-bug-overloads-verifier.md), 6855ba0e passed input that missed breakpoints on the proven function in two long-lived replicas. A miss proves nothing: their state differs from the live service's, their runs end at the reply, and other callers reach the same write.

**Fix.** That commit is undone, so the verifier gets all input again.

**Cost.** After an alert for such a bug, a service is limited to about 600 requests/s on four cores, as in 0.4.0.

**Tests.** `test_variant_on_another_path_is_blocked`, `test_variant_is_blocked_again_after_it_has_changed_a_replica`.
