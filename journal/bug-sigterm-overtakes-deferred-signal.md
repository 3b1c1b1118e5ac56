# SIGTERM overtakes a stop signal after an edit of the configuration

- **Found by** a model tester at b78bf57a. A regression against 0.4.0.
- **Symptom.** With `ExecStop=/bin/kill -INT $MAINPID`, a restart lost writes.
- **Cause.** `ReloadDelay` deferred SIGINT as a possible reload, and not the SIGTERM after it.
- **Fix.** Later signals for that process are deferred too, and sent in order. Cost: 50 ms for each.
- **Test.** `test_sigterm_does_not_overtake_a_stop_signal_after_an_edit`.
