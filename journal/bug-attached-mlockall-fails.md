# The runtime made `mlockall` fail in an attached service

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** With `LimitMEMLOCK=8M`, each start after an alert failed.
- **Cause.** The repair of that call needed a seccomp stop, which only the proxy's supervisor has.
- **Fix.** The kernel program stops a traced task after such a failure, and the repair looks at every interrupt stop.
- **Cost.** None.
- **Test.** `tests/system/test_filtered_processes.py`: `test_restarted_service_locks_its_memory`.
