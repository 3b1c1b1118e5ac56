# A request for an absent tool gives a false alert on Linux

- **Found by** a model tester at 0ed5287a. Version 0.4.0 has it too.
- **Symptom.** A service that copies a tool's name only after `posix_spawn` has started it gets a filter for a long, unknown name.
- **Cause.** By reading: a skipped `execve` exits with status 0 or 1, and never returns `ENOENT`.
- **Open.** No fix was attempted. The proof should be repeated with a failed call if the path holds the controlling bytes.
- **Expected failure.** The scenario `missing_helper_false_alert` in `tests/known_bugs`.
