# A reload accepted a program that cannot run

- **Found by** an independent model tester at fde8cb0.
- **Symptom.** `config check` and `config reload` accepted a mistyped bare program name, or a file that is not
  executable, and the reload stopped the service.
- **Cause.** The check only tested that a path with a directory exists.
- **Fix.** The check and both supervisors resolve the program with one search.
- **Test.** `test_check_and_reload_refuse_the_same_file_and_the_service_keeps_running`.
