# Screening forwarded an exploit whose bytes a stub had seen

- **Found by** a model tester at 1a22977c.
- **Symptom.** An exploit of a second bug hijacked its replica and was forwarded. Version 0.4.0 blocked it.
- **Cause.** The proof needed a live crash, and input without a proof passes.
- **Fix.** Screening accepts the stub's answer for an overflow or injection, as receivers do, and blocks that input.
- **Limit.** It raises no alert, because the back end may refuse the input. Input that an unlisted helper may refuse is still forwarded.
- **Test.** `test_screening_blocks_a_second_bug_behind_a_stub` in `tests/system/test_proofs.py`.
