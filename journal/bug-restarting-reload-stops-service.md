# A reload that starts a new daemon stops an adopted service

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** A unit with the settings that systemd generates for an init script has an `ExecReload=` that stops the daemon and
  starts another. After the adoption, `systemctl reload` succeeded and the unit stayed active, but nobody was served for the 15 s
  observed. Status warns that the service is not running. This breaks V1, and `docs/services.md` does not list such units as
  unsupported.
- **Cause:** `plan_adoption` in `src/adoption/linux/adoption_plan.cpp` wraps only `ExecStart=`. The daemon of `ExecReload=` runs
  outside the supervisor, so its `bind` is not redirected and meets the guard's socket.
- **Attempt:** A prototype appended an `ExecReload=` that restarts the unit if `$MAINPID` has ended. The scenario then held. With a
  daemon that binds before it forks, the script reported the failed `bind`, systemd skipped the appended command, and the service
  stayed down. By reading, the test of `$MAINPID` also races with the supervisor's exit, and the unsupervised daemon with the new
  one for the PID file. It was removed.
- **Fix:** **Open.** `docs/services.md` states the limit.
- **Test:** The scenario `restarting_reload_stops_service` is an expected failure.
