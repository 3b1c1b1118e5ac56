# Uploaded libraries entered replicas

- **Found by** an independent model tester.
- **Symptom.** A crash while the service listed its data directory copied the clients' `.so` files into replicas and
  changed the build.
- **Cause.** Every library below a path that a replay had missed counted as a plug-in.
- **Fix.** A scan skips files that are neither executable nor world-readable. A path that the replica has looked up
  is skipped only if nobody but the service's user can read it, and it is not executable.
- **Test.** `test_private_library_in_a_data_directory_does_not_join_the_build` in `tests/system/test_proofs.py`.
