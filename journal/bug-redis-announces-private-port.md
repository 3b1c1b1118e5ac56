# The Redis example announced its private port

- **Found by** independent model testers at a488f1a (`redis_replica_announces_private_port`).
- **Symptom.** Failover to the replica failed.
- **Cause.** The example passed `--port 6380`.
- **Fix.** It uses `service_port = 6379`.
- **Cost.** Its build ID changes with its arguments.
- **Test.** `tests/system/test_supervised_units.py`: `test_redis_example_keeps_its_port_number`.
