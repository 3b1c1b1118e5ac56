# An allowed program could redirect to any file

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** With `echo` in `allowed_programs`, `box; echo marker > FILE` wrote the file.
- **Cause.** The test of allowed programs dropped the markers of redirections.
- **Fix.** Such a call is reviewed with a familiar risk, so a timer's own redirection still runs.
- **Cost.** The first such call pauses for its review.
- **Test.** `tests/system/test_filtered_processes.py`: `test_allowed_program_gets_no_redirection_from_a_client`.
