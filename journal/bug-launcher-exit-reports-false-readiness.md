# A Type=notify unit that hands over with MAINPID= is ready too early

- **Found by** a model tester at 1a22977. A regression against 0.4.0.
- **Symptom.** A unit that was ordered after it started during the server's recovery.
- **Cause.** The supervisor sent `READY=1` whenever the command daemonised.
- **Fix.** It does not after the service has sent `MAINPID=`.
- **Test.** `test_launcher_that_names_the_main_process_does_not_make_the_unit_ready`.
