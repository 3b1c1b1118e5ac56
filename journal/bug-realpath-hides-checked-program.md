# realpath of another path hid a checked program

- **Found by** a model tester at 0ed5287a. Version 0.4.0 has it too.
- **Symptom.** A client's program ran without an alert if the service first resolved an output file.
- **Cause.** The output file became the replay's one assumed path.
- **Fix.** The first attempt answers only `access` and `stat`, and a second also `realpath`.
- **Cost.** One more replay if the first finds nothing.
- **Test.** `test_program_that_the_service_looks_up_first_is_proved` in `tests/system/test_proofs.py`.
