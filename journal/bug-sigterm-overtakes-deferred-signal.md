# SIGTERM overtakes a stop signal after an edit of the configuration

- **Found by** a model tester at b78bf57a. A regression against 0.4.0.
- **Symptom.** With `ExecStop=/bin/kill -INT $MAINPID`, a restart lost writes.
- **Cause.** `ReloadDelay` deferred SIGINT as a possible reload, and not the SIGTERM after it.
- **Fix.** Later signals for that process are deferred too, and sent in order. Cost: 50 ms for each.
- **Test.** `test_sigterm_does_not_overtake_a_stop_signal_after_an_edit`.
- **Open.** On overloaded cores the scenario `delayed_stop_signal_loses_writes` still lost 2 of 5 writes, and none of 10
  without that load. The cause was not traced. Probably systemd's direct SIGTERM overtakes a signal that the proxy and the
  supervisor are still forwarding; the proxy lengthens that path.
