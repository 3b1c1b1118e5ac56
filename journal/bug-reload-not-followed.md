# Reloads were missed, or served before their filters

- **Found by** independent model testers at a488f1a (`apache_reload_not_followed`, `reload_serves_before_filters`).
- **Symptom.** After Apache's SIGUSR1 an exploit gave no filter. After a SIGHUP, variants passed for 20 ms.
- **Cause.** Only SIGHUP started an observation, which ignored new symlinks and deleted files. The guard's flag stayed
  set until the report.
- **Fix.** Any handled signal from outside starts it. The flag is cleared as soon as the build ID changes. If a file
  of the build has changed on disk, the flag is cleared first and the signal waits 50 ms, so that forwarded input
  meets the old build.
- **Cost.** Input pauses at such a reload and at a `dlopen`, until the agent answers. Still unobserved: configuration
  that is reloaded through a control socket, or by a signal that is read with `signalfd` and bypasses `tocsin exec`.
  Seeing those would need a stop at every `open`.
- **Test.** `tests/supervisor/lifecycle_test.cpp`: `input_waits_for_the_build_that_any_reload_signal_brings`, and the
  test of a symlink.
