# A stop kills a worker of another user during its save

- **Found by** an independent model tester at 257a65a.
- **Symptom.** With `KillMode=process`, a worker with its own user and session got SIGKILL 3 s into its final save, and
  lost a confirmed write.
- **Cause.** The fix of bug-user-job-delays-ssh-restart.md took it for a user's job. Nothing tells the two apart.
- **Fix.** That fix is undone, because lost data is worse than a delay.
- **Test.** `test_worker_of_another_user_saves_during_a_stop`.
