# The call check took helpers for the service, and the service for a helper

- **Found by** an independent model tester at 0c3dafc4, in two ways.
- **Symptom.** An allowed backup job failed with EPERM once it ran Python. A script that executed itself again lost its check.
- **Cause.** A detached helper was forgotten, so its Python child was seized as a process of the service. And any `#!` script counted as a helper.
- **Fix.** The observer remembers detached helpers by ID and start time, and a seized descendant is a helper too. The service's interpreter is no helper if it has the service's arguments or a listening socket.
- **Cost.** A helper whose ancestors have exited, or that precedes the observer, is still checked.
- **Test.** `tests/system/test_filtered_processes.py`: `test_allowed_job_runs_and_a_reexecuted_script_stays_checked`.
