# Three faults in the Windows supervisor that were found by reading

- **Found by:** independent model testers at a488f1a. None was reproduced on the shipped programs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A reboot would kill a service before its `stop_timeout` | The agent accepted only `SHUTDOWN`, and never advanced its checkpoint | It accepts `PRESHUTDOWN`, and sets that timeout from its configuration ("SERVICE_PRESHUTDOWN_INFO") | None: Wine has no shutdown |
| `service restart --force` would wait for a service that is still stopping | The monitor had let go of that run | It keeps a reference, and kills the run. A stop without a console is logged | None: under Wine no stop is graceful |
| A Frame check killed a healthy service whose fibers change threads | Activations were kept by thread, so a stale one was compared | They are kept by stack address | `test_frame_check_follows_a_fiber_to_another_thread` |
