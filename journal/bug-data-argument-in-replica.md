# Replicas got a data file that the command named

- **Found by** independent model testers at a488f1a.
- **Symptom.** A replica read the live `records.yaml`, and the records changed the build ID.
- **Cause.** The extension alone made a file configuration.
- **Fix.** A file that the start opens for update is data. So is a private file of the service's user in a data format,
  unless its path or option calls it configuration.
- **Cost.** Private configuration without any such sign must be listed in `files`.
- **Open.** Data that the start only reads or truncates still enters at an operator's start if it is world-readable or named like
  configuration. [installed-files.md](installed-files.md) shows that no rule can exclude it.
- **Attempt.** Taking world-readable files for data too passed the expected failure. But a replica then lacked a `routes.yaml` that its
  service reads for each request, so it was undone. Until a write, such configuration has the same owner, mode, argument and system calls as data.
- **Test.** `tests/system/test_local_access.py`: `test_replica_gets_no_data_argument`.
- **Expected failure.** `test_replica_gets_no_public_data_argument` in `tests/system/test_open_proof_bugs.py`.
