# An agent or guard of version 0.4.0 misreads a new supervisor's build flag

- **Found by** a model tester at 5910628f. Regressions from 504455cf and bc93c4e5.
- **Symptom.** A unit that restarts during an upgrade admits nobody: always under the old agent, and in 1 of 256 starts
  under the old guard.
- **Cause.** The flag's file had grown beyond the one byte that the old agent requires. The old guard reads only that
  byte, which had become the low byte of the supervisor's ID.
- **Fix.** The file has one byte again, and the rest lies in its shared page. A unit's proxy forks again if that byte is 0.
- **Tests.** `SharedFlag.has_the_file_size_that_version_0_4_0_requires`, `test_low_byte_of_the_supervisor_id_is_never_zero`.
- **Not covered.** A supervisor without a proxy, as under `command`, can have such an ID. Restarting the guard ends that risk.
