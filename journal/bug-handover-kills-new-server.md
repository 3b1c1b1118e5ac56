# A handover with MAINPID= kills the new server

- **Found by** a model tester at b78bf57a.
- **Symptom.** A reload ended the unit, and lost writes.
- **Cause.** A successor was sought only after exit status 0.
- **Fix.** The process that `MAINPID=` names succeeds after any other end but a crash.
- **Test.** `test_announced_process_succeeds_a_terminated_main_process`.
