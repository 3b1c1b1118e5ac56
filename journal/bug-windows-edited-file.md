# On Windows, editing a listed file ended screening

- **Found by:** a model tester at 1a22977c.
- **Symptom:** Until the service restarted, no new replica started, so a variant cost a restart. Deleting the file or
  replacing the program had the same effect.
- **Cause:** Each screener and worker read the build's files again, and refused a changed one.
- **Fix:** The agent keeps the content of the running build, and queues the files that have changed on disk for each new process.
- **Cost:** The agent holds a copy of the build in memory.
- **Open:** Changed files beyond 48 MiB in total still need a restart of the service.
- **Test:** `test_changed_file_does_not_end_screening`.
