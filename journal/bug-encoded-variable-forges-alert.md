# A forged alert passed a helper that got encoded input

- **Found by** a model tester at 0ed5287a. Version 0.4.0 has it too.
- **Symptom.** A correct service got a filter if its helper validated a variable that held a time and the input in hexadecimal.
- **Cause.** A value that varies between runs counted only if it held the raw bytes.
- **Fix.** Hexadecimal, base64 and escape sequences count too. Other encodings still do not.
- **Test.** `test_input_that_a_helper_validates_has_no_proof` in `tests/system/test_proofs.py`.
