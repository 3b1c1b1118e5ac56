# A second adoption lists Tocsin's own programs

- **Found by** a model tester at dc084b05. A regression against 0.4.0.
- **Symptom.** After `adopt --undo` and `--apply` with a leftover job, the host had another build ID.
- **Cause.** That job's supervisor counted as a helper program of the service.
- **Fix.** `adopt` skips supervisors.
- **Test.** `test_second_adoption_does_not_list_the_supervisor_of_a_leftover_worker`.
