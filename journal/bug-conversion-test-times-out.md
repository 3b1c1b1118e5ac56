# The conversion test of Tomcat times out on busy cores

- **Found by** repeating `test_package_conversion.py`, which had failed twice in CI without a recorded cause.
- **Symptom.** 38 runs with wrapping process IDs passed. With busy loops and other tests on its four cores, `service test tomcat` exceeded the harness's 60 s once.
  In a full run at a load of about 160 on 32 cores, Tomcat's first replica was not ready after 60 s either, without an error. That is probably the same cause, but was not traced.
- **Cause.** That command starts and traces a JVM, whose live start alone took 7 s there. Whether the failures in CI had this cause is not known.
- **Fix.** Both waits get the 240 s that the test allows for recording the same JVM. Their results are checked as before.

## The same timeouts on a nearly idle machine

- **Symptom.** `service test tomcat --recent` got no reply within its 3 minutes in a full run, and the conversion test exceeded 240 s.
- **Wrong guess.** Load from the other tests. With only one other test and the upgrade tests running, it failed again after 286 s.
- **Partial cause.** A test run that had been killed had left three mounts with the loader's pins, so their programs stayed on `tp_btf/sys_exit`. The tracing worker used a whole core, 35% of it in that tracepoint.
  After `umount` of the three, the test passed in 67 s (one run). That share does not explain the whole difference, and the rest was not traced.
- **After killing a run,** unmount the `bpf` mounts below its temporary directory.
- **Margin.** Beside the other tests it has taken 128 s, so Tomcat's two tests in `./test` now have the last pass to themselves, with their limits unchanged.
- **Still open.** A later run of that pass, on an idle machine without pinned programs, had finished only one test after 110 s and was stopped. The two tests that replay on Tomcat are expected failures, not strict. Lead: in the slow run the worker spent most of its time in `ptrace`, reading registers, while the JVM was nearly idle. [One defect with that symptom](bug-spinning-task-starves-replica.md) is fixed.
