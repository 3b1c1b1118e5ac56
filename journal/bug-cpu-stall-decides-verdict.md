# A stall of the CPU makes an exploit look harmless

- **Found by:** a study of intermittent test failures, with a library that imitates stalls in the worker.
- **Symptom:** With a stall of 120 ms at every third read of a CPU clock, an injection gave neither an alert nor a warning.
- **Cause:** The kernel charges a stall of a virtual CPU to the task that was running on it. A replica reached `replay_cpu_limit` that way, which counts as a result.
- **Fix:** One sample of the clock is charged at most twice the interval that the worker meant to wait, for each task. Work spans many samples and still reaches the limit.
  Long stalls now end in `replay_timeout`, which is inconclusive and is repeated.
- **Result:** The toy `spooler` gave its alert in 4 of 4 runs instead of 1 of 4, with stalls of 120 ms at every third read and of 1.1 s at every twentieth.
- **Test:** `stall_of_the_worker_is_charged_to_the_replica_only_in_part`.
- **Cost:** A replica that loops while its worker waits for a CPU runs somewhat longer.
- **Left:** A stall of only the replica's CPU, while the worker samples on another, still looks like work. Windows and the screeners charge each sample in full.
