# Replicas could not call `memfd_create`

- **Found by** a model, as a lead from the seccomp policy.
- **Symptom.** A true alert was refuted if the service created such a file before it reached the bug.
- **Cause.** The policy omitted the call, because no limit counts a memfd's pages.
- **Fix.** `RLIMIT_FSIZE` bounds each file, so a replica may create as many as fit its memory limit at that size, and at least one.
  A larger `ftruncate` then fails without SIGXFSZ.
- **Cost.** By default a replica can hold up to 960 MiB more.
- **Open.** Further calls still fail with `ENOSYS`, so a service that creates a file for each request diverges at its fourth. A closed
  file cannot be subtracted, because a mapping or a socket's queue may still hold it.
- **Test.** `test_replica_can_create_a_bounded_number_of_memory_files` in `tests/system/test_proofs.py`.
