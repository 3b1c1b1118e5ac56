# A handled fault hid a later overflow

- **Found by** independent model testers at a488f1a.
- **Symptom.** Crashes gave no filter.
- **Cause.** The replay reported the earlier, harmless fault.
- **Fix.** It prefers the fault that shows damage.
- **Test.** `test_handled_fault_hides_no_overflow` in `tests/system/test_proofs.py`.
