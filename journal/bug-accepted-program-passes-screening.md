# A covered injection ran through another caller, or with the service's own shell

- **Found by:** an independent model tester.
- **Symptom:** With a `covered` bug, a variant ran its program through a second caller of the vulnerable function.
  Another named `/bin/sh`, which the service also uses.
- **Cause:** The check judges only the proven caller, and accepts each program that the service names. Screening had
  stopped sending new programs to the verifier once every bug had a check.
- **Fix:** With a critical-call filter, screening has each new list of programs classified. The list includes a shell's
  script file. The first benign use of each costs a run in the verifier, so this ends after 256 harmless ones. A list
  that a benign request has used stays accepted with any arguments.
- **Test:** `test_injection_through_another_caller_is_blocked` and
  `test_client_may_not_choose_the_shell_that_the_service_also_runs` in `tests/system/test_check_accuracy.py`.
