# adopt --undo loses the writes of a service that is stopped through its port

- **Found by** a model tester at 1a22977.
- **Symptom.** `ExecStop=` was refused, so systemd terminated the server without its save.
- **Cause.** The command closed the guard's listener before it stopped the unit. The manual's removal had the same
  order.
- **Fix.** It checks that the agent answers, stops the unit, removes the settings, and starts the unit and its
  dependents.
- **Test.** `test_stop_command_reaches_the_service_during_an_undo`, `test_undo_without_the_agent_stops_nothing`.
