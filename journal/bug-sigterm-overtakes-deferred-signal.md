# SIGTERM overtakes a stop signal after an edit of the configuration

- **Found by** a model tester at b78bf57a. A regression against 0.4.0.
- **Symptom.** With `ExecStop=/bin/kill -INT $MAINPID`, a restart lost writes.
- **Cause.** `ReloadDelay` deferred SIGINT as a possible reload, and not the SIGTERM after it.
- **Fix.** Later signals for that process are deferred too, and sent in order. Cost: 50 ms for each.
- **Test.** `test_sigterm_does_not_overtake_a_stop_signal_after_an_edit`.
- **Second cause.** On overloaded cores the scenario still lost 2 of 5 writes. systemd's direct SIGTERM overtook a signal
  that the proxy and the supervisor were still forwarding.
- **Second fix.** At the main process's delivery stop for SIGTERM, the supervisor flushes the proxy. It defers SIGTERM by
  50 ms while a signal for which that process has a handler is queued or pending. The scenario then kept 15 of 15 writes
  with 12 busy loops on 4 cores.
- **Second test.** `test_sigterm_does_not_overtake_a_stop_signal_that_is_being_forwarded`.
