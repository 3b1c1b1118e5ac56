# An injection behind a sleep until a due time passes screening

- **Found by** a model tester at 8a728990. b78bf57a has it too; version 0.4.0 does not. It is open.
- **Symptom.** Under `gate_policy = "screen"`, `do sleep(5); while (time(NULL) < due_time); system(...)` runs the client's program.
- **Cause.** `IdleScanner` ends sleeps without advancing the clock, so the sleep recurs and counts as periodic.
- **Attempt.** Without that rule for long sleeps the request is rejected. It was not kept: `for (;;) sleep(60)` makes the same syscalls,
  because `time` makes none, so [harmless requests](bug-sleeping-thread-holds-requests.md) would be rejected too. A fix needs a virtual clock in replicas.
- **Test.** `scheduled_injection_passes_screening` in `tests/known_bugs/scenarios`.
