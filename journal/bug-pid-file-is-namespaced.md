# Open: the PID file of an isolated service names another process

- **Found by** independent model testers at a488f1a (`pid_file_names_foreign_process`).
- **Symptom.** The file holds 2, which is `kthreadd` on the host.
- **Cause.** A service with the agent's user has its own PID namespace, and shares the host's files.
- **Fix.** None. Three were considered. Rewriting the file breaks services that read it back, such
  as PostgreSQL. Giving the first process equal IDs in both namespaces leaves daemons with wrong ones that are more
  likely to name a live process. Dropping the namespace lets an exploited service signal the agent. A service with its
  own user, under `tocsin exec`, is not affected.
- **Attempt.** The init process gave the service, by `set_tid` of `clone3`, the ID that the host would assign next. The IDs were equal in 4 of 6
  starts. Otherwise another process of the host had taken that ID, so the service named a newly started foreign process. An unprivileged
  agent cannot choose the host's ID. It was undone.
- **Why no translation works.** The same number must be the host's ID when it goes into a file, and the namespace's when
  the service passes it to `kill` or looks in `/proc`. The supervisor cannot tell at `getpid` which use follows.
- **Test.** `tests/system/test_supervision.py`: `test_service_knows_the_process_id_that_the_host_uses`, expected to
  fail.
