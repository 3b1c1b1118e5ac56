# After a wraparound of process IDs, a wrapped server got two SIGTERMs

- **Found by:** CI, in `test_server_gets_one_sigterm_whatever_its_wrapper_does[polling-bash]`. An independent model traced it.
- **Symptom:** The server logged signal 15 twice. Many servers take a second SIGTERM as an order to quit without saving.
- **Cause:** The supervisor took a higher ID for a later process. After a wraparound the wrapper's `sleep` seemed older than the server, so the supervisor signalled the server, and so did the wrapper's trap.
  The same happened without a wraparound if that `sleep` had just ended.
- **Fix:** `ServiceProcesses` and `TaskTable` record the order of creation. A SIGTERM that the supervisor has sent in a wrapper's place absorbs the wrapper's own.
- **The same mistake elsewhere:** the choice of a successor among root processes; a replica's first task, whose output is compared with a helper's; its last task, which is taken because the main thread may have exited;
  and the observer's order of processes that started within one clock tick, where a parent now precedes its children. Only the supervisor's case has a test.
- **Not chosen:** `/proc/PID/task/TID/children` lists children in the order of creation, zombies included, but proc(5) promises no order. Start times have a resolution of 10 ms.
- **Test:** `test_server_gets_one_sigterm_after_a_wraparound_of_process_ids`, which failed for both shells before the fix, and the wrapper `fast-polling`.
