# On Windows, a read of a helper's pipe hid an exploit

- **Found by:** a model tester at 64b6a1c2; a regression of [skipped helpers](bug-windows-helpers-fail.md).
- **Symptom:** An overflow gave no alert if the service first read a helper's pipe while it held the write end.
- **Cause:** The skipped helper wrote nothing, so the read blocked and the replica seemed idle.
- **Fix:** If a replica blocks while that write end is open, a new thread in it writes one line.
- **Test:** `test_helper_hides_no_exploit_and_causes_no_block[pipe]`.
