# Closing the first listener makes the others unreachable

- **Found by** a model tester at b78bf57a. A regression against 0.4.0.
- **Symptom.** `ExecStop=` drained a service, and could not reach its administration port to make it save.
- **Cause.** The outage was reported as a stop, which removes the back end of all listeners.
- **Fix.** While the server has another listener, the stop is partial: status shows it, and the back end stays. A
  restart of the agent during the outage still removes it.
- **Test.** `test_second_port_serves_while_the_first_is_closed`.
