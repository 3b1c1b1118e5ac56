# A child with the server's file name became the build

- **Found by** independent model testers at a488f1a (`helper_replaces_replica_program`).
- **Symptom.** Replicas ran the helper, and the host got no filter.
- **Cause.** Equal file names, or any program that an orphan of the server executed, counted as the server.
- **Fix.** A program is the server's successor if the server or main process executes it, if the server starts it with
  its own arguments, or once it listens or takes over.
- **Cost.** A successor with other arguments in another directory counts only when it listens or the old server exits.
- **Test.** `tests/supervisor/lifecycle_test.cpp`: `helper_with_the_file_name_of_the_server_keeps_the_build`.
