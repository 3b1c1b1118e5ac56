# An ignored SIGCHLD cut another thread's write short

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** After an alert, 12 to 14% of 4 MiB replies ended early with a clean FIN.
- **Cause.** A traced process is woken for signals that it ignores. If another thread takes the signal first, the woken one returns early without a stop, so the tracer could not complete its call.
- **Fix.** In a traced process with several threads, the kernel program stops a thread whose blocking transfer was partial, or whose call was interrupted. The existing repair then applies. The proxy has no kernel program. Its supervisor causes each SIGCHLD itself, by receiving the child's termination, so it first interrupts the parent's threads that are not in a call which the kernel resumes. Other ignored signals keep the race there.
- **Cost.** One more stop for such a call if a handled signal has ended it. Behind the proxy, a stop of those threads at each child's exit, unless SIGCHLD has a handler.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `ignored_signals_end_no_blocking_call_of_another_thread`; `tests/system/test_ignored_signals.py`.
