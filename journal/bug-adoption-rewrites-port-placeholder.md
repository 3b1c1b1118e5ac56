# `tocsin exec` rewrites `{port}` in an adopted unit's arguments and environment

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** A unit passes its service the template `http://shard:{port}/`. After the adoption the service got
  `http://shard:7000/`, and answered with that port instead of the requested 9001. This breaks V1 (the service keeps its
  configuration). The manual describes `{port}` only for `command`.
- **Cause:** `Supervisor::start_service` in `src/supervisor/linux/supervisor.cpp` applies `substitute_port` to every argument and
  inherited variable, also with `service_port`. `src/sandbox/linux/confinement/sandbox_init.cpp` does the same for replicas.
- **Fix:** `adopt` sets `Environment=TOCSIN_LITERAL_COMMAND=1`, with which `expand_command` substitutes nothing, for the service
  or its replicas. Hand-written units use `{port}` with `service_port` on purpose, so that key cannot decide. A unit that 0.4.0
  adopted needs the line, or a new adoption.
- **Test:** `test_service_and_replica_keep_the_port_placeholder`.
