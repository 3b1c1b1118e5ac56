# A service reached the agent's files once one was replaced, added, linked or mounted

- **Found by** independent model testers at a488f1a.
- **Symptom.** A service wrote to an edited `tocsin.toml`, used the recreated control and guard sockets, replaced a
  supervisor socket that a reload had added, redirected a symlinked `data_directory`, and read the key through a bind
  mount.
- **Cause.** Single canonical paths were hidden by mounts. Unlinking a file removes its mounts (mount_namespaces(7)),
  and a missing file has none.
- **Fix.** The service gets a read-only substitute for each directory of the agent that it does not use. Symlinks on the
  way become mount points, and other mounts of the same files are covered. The guard's unit preserves its runtime
  directory. The control, guard and supervisor sockets also refuse an isolated service as their peer
  (`LocalPeerInspector`).
- **Open.** In a directory that also holds other files, or that the service uses, a replaced regular file is still
  covered only afterwards. A substitute there would lose the files that the service creates. A directory that is itself
  recreated, and a mount added later, are also covered only after the kernel's notification.
- **Attempt.** A substitute for each directory that the launch does not mention, even with other files, passed the expected failure.
  But the service could no longer read a file that was added there after its start, so it was undone.
- **Test.** `tests/system/test_local_access.py`: replaced and added files, the symlink, the bind mount and the guard's
  peer.
- **Expected failure.** `test_service_cannot_read_a_replaced_configuration_in_a_shared_directory` in
  `tests/system/test_private_files.py`.
