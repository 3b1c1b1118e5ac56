# `MAINPID=` of a main process that has changed its user is dropped

- **Found by** a model tester at dc084b05.
- **Symptom.** A handover sometimes ended the unit, and lost its writes.
- **Cause.** The supervisor had reaped the sender before it read the message, and took it for a foreign process.
- **Fix.** The main process counts as a sender until its end has been handled.
- **Test.** `test_main_process_of_another_user_announces_its_successor_just_before_its_end`.
