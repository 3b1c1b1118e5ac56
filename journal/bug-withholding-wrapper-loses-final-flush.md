# A wrapper that withholds SIGTERM loses its server's final flush

- **Found by** a model tester at d39afa2.
- **Symptom.** The back end ended before the server had flushed into it.
- **Cause.** Both got the late SIGTERM at once.
- **Fix.** The other commands get it when the server has ended.
- **Test.** `test_second_daemon_outlives_the_save_of_a_server_whose_wrapper_withholds_sigterm`.
