# A repeated `service restart` holds a wrapper's shutdown client again

- **Found by:** A model tester at 8c563647. A variant that 0fd77cd5 misses. 0b26e6f7 fails too. Version 0.4.0 saves the record.
- **Symptom:** With `service_port`, a wrapper's `trap` connects twice, 4 s apart. The operator repeats `service restart` in between. The server is killed
  after twice `stop_timeout`, and its confirmed record is lost, in 3 of 3 runs. With one request it is saved. This breaks V1.
- **Cause:** `Supervisor::handle_request(RestartRequest)` (`src/supervisor/linux/supervisor.cpp`) reports the stop again during a restart.
  `release_held_clients` has already consumed `running_report_`, so it cannot repeat that report.
- **Fix:** A further request does not hold clients that this restart has released.
- **Test:** `test_shutdown_client_of_a_wrapper_reaches_the_server[second_restart]`.
