# A service that checks its stack limit gets no replica

- **Found by:** A model tester at b4f594eb. A regression of 5ed593d4; 0.4.0 holds.
- **Symptom:** The service gets no filter. Status warns.
- **Cause:** `getrlimit` in a replica returned the limit with the padding of the replica's stack.
- **Fix:** `StackLimitPadding` remembers each padded value, and answers queries with the value that was set.
- **Cost:** One stop for each query of that limit, which glibc makes at each exec. `/proc/self/limits` still shows the sum.
- **Test:** `DaemonTest.stack_limit_reads_back_as_it_was_set`, `test_service_that_uses_most_of_its_stack_limit_gets_a_filter`.
