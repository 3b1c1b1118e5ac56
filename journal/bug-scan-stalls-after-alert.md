# A scan of Redis stalled after an alert

Found by a model tester at b78bf57a. Version 0.4.0 has it too.

**Symptom.** A scan of 20,000 keys that were written after the alert took over 30 s instead of 0.3 s.

**Cause.** The numbers in the keys filled the screener's value index. About every fifth cursor then equalled an evicted number, so the session's history was replayed to learn it again, although the last reply had just issued that cursor.

**Fix.** An evicted value that has a current translation causes no replay. The scan takes about 1 s.

**Tests.** `tests/system/test_screened_scan.py`, `Translator.request_ids_do_not_displace_a_cookie`.
