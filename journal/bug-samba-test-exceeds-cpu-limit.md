# `service test` of an adopted Samba can fail under load

- **Found by:** a model, after the adoption test had been made strict again.
- **Symptom:** Two of eight runs at a load average of 50 failed. The one that was read had exceeded `cpu_limit=1000ms`.
- **Cause:** Each replay starts Samba's RPC helpers. That took 600 to 800 ms of the default 1 s of CPU time, and under load
  up to 4.7 s of the default 5 s. The shipped example raises both limits, and `adopt` did not.
- **Fix:** `adopt` writes the example's limits for a unit that runs private helper programs. Cost: a replay of such a service
  can last 15 s. A unit whose helpers do not run at its adoption keeps the defaults.
- **Test:** `test_unit_is_shown_adopted_and_restored[smbd]`, without a retry. It checks the table too, because the
  defaults suffice on an idle machine.
