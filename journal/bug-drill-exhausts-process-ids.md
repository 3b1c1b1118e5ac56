# A drill of 1,000 hosts exhausted the process IDs

- **Found by:** a model, in a benchmark of 14f0b38.
- **Symptom:** With `kernel.pid_max` at 32,768 the audit took 200 s longer than in 0.4.0, or timed out.
- **Cause:** Each agent kept three new threads for its log, events and files. Version 0.4.0 already peaks at 28 tasks
  per host (100 hosts), so they crossed the limit. More screeners, the first guess, were not the cause: 0.4.0 starts as
  many.
- **Fix:** These threads end after a second without work. If the system refuses one, the caller writes synchronously.
- **Test:** `test_idle_agent_holds_no_process_ids_for_its_writers`.
