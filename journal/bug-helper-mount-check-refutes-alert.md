# A helper that inspects the host refuted a true alert

- **Found by** a model tester at 8a728990, and an audit of the accepted calls. b78bf57a does not have it.
- **Symptom.** An overflow behind `grep -q ' /sys ' /proc/mounts`, `ulimit -f` or a test for a library's directory gave no filter.
- **Cause.** Any program could use what the loader and libselinux probe, and a hidden directory counted as absent.
- **Fix.** Each start-up probe is accepted once after `execve`, and an unreadable file covers a hidden directory. These no longer count either:
  `statx`, `lstat`, `stat` outside a search of `PATH`, tests for write access, `chdir`, a shell's `umask`, `sysinfo`, random numbers, a peer's address,
  snapshots of configuration, and writes after an emulated change of user.
- **Cost.** More helpers get the rules for skipped ones, including all that load libselinux on a host with SELinux.
- **Limit.** By reading, a result still counts if it depends on the clock, a process ID, the length of a sleep, the metadata of an open file, a shared file or the working directory,
  or the absence of a program that was installed after the worker started.
- **Test.** `test_helper_that_inspects_the_host_refutes_nothing` in `tests/system/test_helper_proofs.py`.
