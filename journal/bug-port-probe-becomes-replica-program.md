# A port probe becomes the program of replicas

- **Found by** an independent model tester at 257a65a.
- **Symptom.** With `skip_wrappers`, a start script's test of the port left the host without a filter.
- **Cause.** The recording of the start ended at the probe's `listen`.
- **Fix.** When the listener turns out to be a probe, the run returns to its starting state and the recording continues.
- **Test.** `test_port_probe_is_not_the_program_of_replicas`.
