# A true alert's first check was taken for an endless loop

- **Found by:** a full test run at a488f1a.
- **Symptom:** `test_one_alert_stops_every_variant_and_no_benign_request[spooler-line]` sometimes counted two checks. On
  a loaded machine, about 1 of 80 first attempts ended at `stall_limit`.
- **Cause:** Only page faults and sent messages counted as progress. The child of `posix_spawn` shares its parent's
  memory, and spends milliseconds in traced calls without a fault. Two samples of the CPU time were enough for a stall.
- **Fix:** Each stop of a task is progress too, and a stall takes four consecutive samples. The second change alone did
  not help. A forged loop of traced calls now runs until the first CPU limit of 25 ms.
- **Test:** The test above, which shows it rarely, and `StallMeter.one_jump_of_the_cpu_clock_is_no_stall`.
