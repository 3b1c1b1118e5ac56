# A program that is checked first gave no alert

- **Found by** independent model testers at a488f1a.
- **Symptom.** Client-chosen programs ran without an alert after `access`, `stat` or `realpath`.
- **Cause.** Neither the program nor a random token exists in a replica.
- **Fix.** A second attempt lets one absent path that the input names look like a program. Only the next exec call
  counts, and only if it runs that path.
  A last attempt also lets `open` read it, with the content of the system's loader.
- **Open.** An encoded file name, or `fexecve`, still gives no alert.
- **Test.** `test_program_that_the_service_looks_up_first_is_proved` in `tests/system/test_proofs.py`.
