# A reload restarts a unit whose new server needs over 5 s

- **Found by** a model tester at b78bf57a. A regression against 0.4.0.
- **Symptom.** The main process got SIGTERM without `ExecStop=`, and lost writes.
- **Cause.** `kMaxServerAbsence` applied although nothing had crashed.
- **Fix.** In a unit whose main process lives, it applies only after a crash. Cost: a wrapper that outlives its server's
  exit leaves the service down, as without Tocsin.
- **Test.** `test_main_process_may_replace_its_server_slowly`.
