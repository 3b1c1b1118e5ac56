# adopt ssh --undo in an SSH session leaves ssh stopped

- **Found by** a model tester at d39afa2. A regression against 0.4.0.
- **Symptom.** The operator was locked out.
- **Cause.** The command waited for the stop of the unit that it was a process of.
- **Fix.** Such a command removes the settings first, and leaves one restart job to systemd.
- **Test.** `test_undo_finishes_in_a_process_of_the_unit`.
