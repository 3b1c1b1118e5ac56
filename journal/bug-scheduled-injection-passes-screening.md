# An injection behind a sleep until a due time passed screening

- **Found by** a model tester at 8a728990. b78bf57a has it too; version 0.4.0 does not.
- **Symptom.** Under `gate_policy = "screen"`, `do sleep(5); while (time(NULL) < due_time); system(...)` ran the client's program.
- **Cause.** Replicas ended sleeps without advancing the clock, so the sleep recurred and counted as periodic. `for (;;) sleep(60)`,
  which [must pass](bug-sleeping-thread-holds-requests.md), makes the same syscalls.
- **Fix.** A long sleep that keeps recurring in an isolated screening replica sends the request to the verifier. That makes one more replay, in which each
  ended sleep advances the vDSO's clocks of its process. Only a possible violation counts there, so a watchdog's abort does not.
- **Cost.** That replay, for input that starts a long sleep and has no proof.
- **Open.** A clock that is read by a syscall does not advance. A loop of sleeps that are each shorter than `replay_timeout` still counts as periodic.
- **Tests.** Those for a due time and a clock jump in `tests/system/test_sleeping_threads.py`, and `Checkpoint.restores_advanced_clocks`.
