# A wrapper that withholds SIGTERM gets its second daemon killed

- **Found by** a model tester at 1a22977.
- **Symptom.** The back end of a start script got only SIGKILL, and lost confirmed writes.
- **Cause.** After `stop_timeout` only the process that listens got SIGTERM.
- **Fix.** The wrapper's other commands get it too, and the wrapper's own late SIGTERM is discarded.
- **Test.** `test_second_daemon_saves_although_the_wrapper_withholds_sigterm`.
