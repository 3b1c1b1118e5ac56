# The guard's memory was outside the host's budget

Found by an independent model tester at 0c3dafc4.

**Symptom.** After an alert, 10,000 idle connections grew the guard to 800 MiB, and the kernel killed the service. The memory stayed after the connections had closed: 491 of 516 MiB in a run at 14498a48.

**Cause.** Each open session had 32 KiB beyond the shared budget, and a reduction cannot cut a frame, so one with large frames kept more while it counted as reduced. No bound knew the host's free memory, and glibc kept the freed pages.

**Fix.** The agent gives the guard a quarter of the available memory, and `MemoryBudget` divides it. The log enforces its part on the bytes that it really holds. The heap is trimmed once the use has fallen by a quarter.

| Option | Result |
|---|---|
| Lower fixed bounds | Not built: any fixed bound is too large for some host, times 256 services. |
| Refuse connections at the limit | Rejected: history only saves a restart, so it must give way before a client does. |
| Reduce an idle session to no frame at all | Rejected by reading: observe mode and the verifier expect a last frame. |
| A permanent `oom_score_adj` for the guard | Rejected: killing a small guard frees nothing, and resets the proxy's clients. |

The first version measured the reserve for exempt clients from the new limit. A reviewer showed that a fall of the limit during a closure then left them none, so it now starts above what is already held.

**Tests.** `serves_an_exempt_client_while_more_than_a_lowered_limit_is_held`, `bounds_idle_sessions_whose_single_frame_exceeds_their_share`, `shrinks_the_history_of_open_connections_and_their_oom_score`, `test_guard_gives_up_the_history_of_idle_connections`.

**Cost.** With under 384 MiB available, a closed gate holds less than 48 MiB. Under pressure idle sessions get a gap, so a variant on one can cost a restart.
