# An sbrk arena counted as heap damage

- **Found by** independent model testers at a488f1a.
- **Symptom.** In-bounds writes were proven to be overflows.
- **Cause.** The chunk walk went past the top chunk.
- **Fix.** The bounds come from the main arena, and a watched word must have held a valid size.
- **Test.** `test_correct_write_is_no_overflow` in `tests/system/test_proofs.py`.
