# On Windows, a checked use of a helper's handle hid an exploit

- **Found by:** a model tester at 64b6a1c2; a regression of [skipped helpers](bug-windows-helpers-fail.md).
- **Symptom:** An overflow behind a checked `ResumeThread` gave no alert.
- **Cause:** A skipped program's handles are events, and only `GetExitCodeProcess` accepted them.
- **Fix:** So do the functions that resume, terminate or identify a child, set its priority or assign it to a job.
  Others, such as `GetProcessTimes`, still fail. The exit code also reaches callers of the separate function in
  Wine's `kernel32.dll`.
- **Test:** `test_helper_hides_no_exploit_and_causes_no_block[handles]`.
