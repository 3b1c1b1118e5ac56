# The list in `allow` denies a unit's own stop command

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** After `service adopt --allow 192.0.2.0/24`, the guard resets the request that `ExecStop=` sends to 127.0.0.1. With
  an open gate and in observe mode, a plain `systemctl restart` lost the confirmed record. `docs/deployment.md` promises that a
  TCP request of the unit's own `ExecStop=` passes. The notes of `adopt` do not mention that local clients are denied.
- **Cause:** `add_connection` in `src/guard/proxy/tcp_listener.cpp` calls `is_client_allowed` before any test for a stop command.
  `plan_adoption` writes only the operator's networks.
- **Fix:** `adopt --allow` adds 127.0.0.0/8, ::1 and each listener's own address to `allow`. Local processes reach the private
  port anyway.
- **Limit:** `allow` still means the only networks that may connect. An existing list is not extended, nor is one for a command
  that reaches a wildcard listener through a non-loopback address. A note of `adopt` and `docs/services.md` say what to add.
- **Test:** `test_allow_list_passes_the_stop_command`.
