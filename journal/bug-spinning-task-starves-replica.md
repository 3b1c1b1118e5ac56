# A spinning task starves the other tasks of a traced replica

- **Found by** reading, while tracing [Tomcat's timeouts](bug-conversion-test-times-out.md). In one slow run the worker had spent a whole core on `ptrace` and `wait4` beside a nearly idle JVM.
- **Cause.** `waitpid` returns the first stopped task of a fixed list. A task that spins on a system call, as a JVM's threads do with `sched_yield`, can be stopped again at each call.
  The task that it waits for is then never resumed. In a program with two such tracees, one got 2,000 stops and the other none.
- **Fix.** While events keep coming, the task table polls each task by its ID after every 32 events, or as many as it has tasks. That adds at most one `waitpid` for each event, and none for a single task.
- **Rejected:** a queue of all pending events. It would reap tasks before the table knows of it, and take events from the code that waits for one task.
- **Test.** `TaskTableTest.SpinningTaskStarvesNoOther`.
- **Not shown:** that this was Tomcat's stall. It did not recur in six further runs on two busy cores, which took 69 to 171 s. One of them failed for another reason:
  each of Tomcat's three traced starts makes about 130,000 stops, and one exceeded `startup_timeout`. That stays open.
