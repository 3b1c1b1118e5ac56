# Windows: screening did not await a sleep in a thread with a reused ID

- **Found by:** a model tester at b0832b8a, who suspected it after the unexplained case below.
- **Symptom:** A variant that sleeps before its overflow passed screening if its thread had the ID of an ended event stream's thread.
- **Cause:** `IdleScanner` kept the IDs of periodic threads after they had ended.
- **Fix:** Each thread has a serial number, and each scan drops the periodic threads that no longer exist.
- **Test:** None in the suite, because Wine reused no ID in 4,800 threads of a debugged process. In a temporary build the debugger closed
  the handle of each ended thread, which Windows does by itself, and a toy created threads until it got the ID. The variant then
  passed screening in 3 of 3 runs without the fix, and in 0 of 3 with it.
- **Open.** Under Wine with ten subscribers, the tester saw one variant of about 180 pass, and none of 150 before b0832b8a. Since Wine
  reuses no IDs, this fix does not explain that. It did not recur in 767 variants before the fix: immediate and delayed ones, with steady,
  new and ended subscribers, and with three fleets on one core. So it has no test.
