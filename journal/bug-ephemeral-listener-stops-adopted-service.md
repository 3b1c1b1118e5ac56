# A further listener that the service does not open keeps its main port closed

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** A unit also listens on a port that the kernel chooses. `adopt --apply` lists that port, the next run has another,
  and no client of the main port was served for 90 s, until the adoption undid itself. Likewise, after a port was removed from an
  adopted HAProxy's configuration, a restart left its other port unserved. Status blamed an earlier stop in that case, and said
  "has not started" in the first. This breaks G29 (observe mode holds nothing) and V1.
- **Cause:** `describe_listener` in `src/adoption/linux/running_unit.cpp` omits ephemeral ports only for UDP. The supervisor
  reports a run only once `PrivatePort::find_missing_listener` finds none.
- **Fix:** A socket does not show who chose its port, and fixed ports such as 50051 lie in the same range. So if one of several
  ports is a TCP port in `ip_local_port_range`, `--apply` without `--port` first restarts the unit on its own, and leaves those
  that the new run does not open unguarded, with a note.
- **Cost:** One more restart for such a unit. If the new run has fewer sockets, `adopt` waits 90 s, while the service runs.
- **Open.** A port that is removed from the service later still keeps the others closed until its `[[service.listener]]` is
  removed. `docs/services.md` states the limit.
- **Attempt:** Reporting the run 2 s after its first port had opened, without the missing ones, passed the test. A port that opened
  after 4 s was still served. But replicas still wait for every port: 35 s later the service was served with `can_verify` false
  and no warning. A slow service's build would also be recorded before its start has ended, so it was undone.
- **Test:** `test_only_a_port_that_the_kernel_chooses_stays_unguarded`. `test_main_port_is_served_after_the_removal_of_another` is
  an expected failure.
