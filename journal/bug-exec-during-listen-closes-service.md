# An `execve` during the server's `listen` keeps the service closed

- **Found by** a model tester after 085a9381, which caused it. A race.
- **Symptom.** With a start script's background commands, status sometimes stays at "the service has not started".
- **Cause.** A listener is watched from the entry of `listen`. Until the kernel had run that call, `discard_port_probe` took
  it for a closed probe.
- **Fix.** Only a socket without any reference counts as closed. The check for clients had only narrowed the race.
- **Test.** `test_execve_of_another_process_during_listen_does_not_close_the_service`. It builds that state,
  and does not run the race.
