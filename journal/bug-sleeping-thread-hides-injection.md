# A sleeping thread hides an injection (open)

- **Found by** an independent model tester.
- **Symptom.** A request starts a thread that sleeps for 60 s, and runs an injected command. There is no alert.
- **Cause.** By reading: the replay awaits every new sleep, and an analysis ignores the calls of a replay that times out.
- **Fix.** None was attempted.
- **Test.** `test_injection_beside_a_sleeping_thread_gives_an_alert` in `tests/system/test_open_proof_bugs.py` is an expected failure.
