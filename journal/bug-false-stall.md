# A true alert's first check was taken for an endless loop

- **Found by:** a full test run at a488f1a.
- **Symptom:** `test_one_alert_stops_every_variant_and_no_benign_request[spooler-line]` sometimes counted two checks. In
  a loop of first attempts, 1 of 240 ended at `stall_limit=1.42ms`.
- **Cause:** Two samples without a page fault between them made a stall, however the CPU time between them had arisen.
- **Fix:** A stall takes four consecutive samples, each with new CPU time and no progress.
- **Test:** `StallMeter.one_jump_of_the_cpu_clock_is_no_stall`.
