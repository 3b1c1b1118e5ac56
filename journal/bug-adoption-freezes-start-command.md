# An adopted unit ignores later changes of `ExecStart=`

- **Found by:** A model tester at 0b26e6f7. Version 0.4.0 has it too.
- **Symptom:** The operator points `ExecStart=` in `override.conf` at a patched release, reloads systemd and restarts the unit.
  The old release ran again, and status had no warning. An edit of the unit file itself had the same result. This breaks V1, and
  "Install the patch and restart the service" in `docs/outbreak.md`.
- **Cause:** `plan_adoption` in `src/adoption/linux/adoption_plan.cpp` copies the command into `tocsin.conf`, which resets
  `ExecStart=` and sorts after the unit file and `override.conf`. Nothing compares the copy with its source later.
- **Attempt:** A prototype `ExecStartPre=` script compared the copy with the unit's command, rewrote it, and reloaded systemd. The
  new release then ran. But when a change also turned `Type=forking` into `Type=simple`, the start failed and nobody was served,
  where the old copy had kept serving: the drop-in file's other settings are derived from the unit too, and `systemctl show` no
  longer has the original values. It was removed. A refresh only while those settings are unchanged has not been tried.
- **Fix:** **Open.** A note of `adopt`, `docs/services.md` and `docs/outbreak.md` state the limit.
- **Test:** The scenario `adoption_freezes_start_command` is an expected failure.
