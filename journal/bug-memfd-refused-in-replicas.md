# Replicas could not call `memfd_create`

- **Found by:** a model tester at b78bf57, as a lead.
- **Symptom:** A true alert was refuted if the service needs such a file before it reaches the bug.
- **Cause:** The policy omitted the call, because no limit counts a memfd's pages.
- **Fix:** The call opens an `O_TMPFILE` in the bounded scratch space. A start gets one only after a start without has
  failed, so that a runtime with a large heap keeps its fallback. An earlier budget of three files (69a9e2f5) was undone:
  it failed each later request in the screening replica, and so let variants pass.
- **Open:** The call still fails with sealing or huge pages, in a chroot without `/dev/shm`, and from code outside the C
  library, such as Go's.
- **Test:** `tests/system/test_memory_files.py`.
