# A restart still holds a wrapper's shutdown client if a library is loaded during the stop

- **Found by:** A model tester at 8c563647. A variant that 0fd77cd5 misses. 0b26e6f7 fails too. Version 0.4.0 saves the record.
- **Symptom:** With `service_port`, a wrapper's `trap` runs a Python client that imports `ssl`, for a Python server that does not. `service restart`
  kills the server after twice `stop_timeout`, and its confirmed record is lost, in 3 of 3 runs. Under eight clients, 1,030 of 3,610 confirmed records
  were lost in three restarts. Only the first restart fails, because later runs inherit the library. A server that loads a library for a request
  of that client fails in the same way. This breaks V1.
- **Cause:** By reading: the library changes the build, so `ServiceRun::schedule_build_report` clears the build flag. `Supervisor::report_run_event`
  (`src/supervisor/linux/supervisor.cpp`) discards the new `RunningService` in a restart, and `release_held_clients` repeats the old one with the cleared flag.
- **Fix:** The saved report follows the build, and after the release each new one is sent.
- **Test:** `test_shutdown_client_of_a_wrapper_reaches_the_server[late_library]`.
