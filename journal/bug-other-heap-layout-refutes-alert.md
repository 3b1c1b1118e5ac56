# Another heap layout refuted a true alert

- **Found by** a model tester at b78bf57a. Version 0.4.0 has it too.
- **Symptom.** A peer or an update with the same overflow, but a larger gap before the pointer, had no filter.
- **Cause.** A check inspected the heap, and watched guessed stack slots, only if the alert claimed a buffer overflow.
- **Fix.** It does so whenever it would accept a buffer overflow, as for every alert of another build.
- **Test.** `test_hijack_alert_proves_the_heap_overflow_of_another_build` in `tests/system/test_proofs.py`.
