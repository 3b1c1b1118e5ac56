# An io_uring thread froze the service and the observer

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** The first alert left the main thread in a tracing stop for good.
- **Cause.** The first stopped thread ran the injected calls, and a kernel worker never enters user mode.
- **Fix.** Threads with `PF_IO_WORKER` or `PF_USER_WORKER` are not seized.
- **Cost.** One read of `/proc` for each seized thread.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `patches_a_process_that_has_an_io_uring_thread`.
