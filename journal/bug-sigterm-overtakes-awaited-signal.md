# Open: SIGTERM overtakes a stop signal in a service that uses `sigwait`

- **Found by** a model tester at 0c4342d1.
- **Symptom.** With `ExecStop=/bin/kill -INT $MAINPID` on busy cores, 46 of 60 restarts saved; 53 under 0.4.0, and 60 without Tocsin.
- **Cause.** `sigwait` and `signalfd` have no delivery stop, at which the supervisor could defer systemd's direct SIGTERM.
- **Fix.** None was attempted. `adopt` could append an `ExecStop=` that returns once all queued signals are forwarded.
- **Expected failure.** The scenario `sigterm_overtakes_awaited_signal` in `tests/known_bugs`. It is a race.
