# SIGTERM overtakes a stop signal in a service that uses `sigwait`

- **Found by** a model tester at 0c4342d1.
- **Symptom.** With `ExecStop=/bin/kill -INT $MAINPID` on busy cores, 46 of 60 restarts saved; 53 under 0.4.0, and 60 without Tocsin.
- **Cause.** `sigwait` and `signalfd` have no delivery stop, at which the supervisor could defer systemd's direct SIGTERM.
- **Fix.** If a unit has an `ExecStop=`, `adopt` appends `tocsin-supervisor --flush-signals`, which returns once all earlier
  signals are forwarded. Cost: one more process at each stop.
- **Test.** `test_sigterm_does_not_overtake_a_stop_signal_that_the_service_awaits`.
