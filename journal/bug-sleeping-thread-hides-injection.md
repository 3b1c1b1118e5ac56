# A sleeping thread hid an injection

- **Found by** an independent model tester.
- **Symptom.** A request starts a thread that sleeps for 60 s, and runs an injected command. There was no alert.
- **Cause.** The replay awaited every new sleep, and an analysis ignores the calls of a replay that times out.
- **Fix.** In proofs, traces and trials, a task that sleeps for the whole `replay_timeout` counts as idle. Without a proof,
  a check stays inconclusive, and so does screening.
- **Test.** `test_injection_beside_a_sleeping_thread_gives_an_alert` in `tests/system/test_proofs.py`.
