# A crash gave neither an alert nor a warning

- **Found by:** a model at a56dd58, once, under Wine on a loaded machine, in the set-up of `late-wait-stalls-screening`.
- **Symptom:** The service crashed. After 60 s, status showed one investigation, two analyses, no detection and no
  unexplained crash.
- **Cause:** `trace_crash` counted a crash as explained once a traced session committed a violation, even if the analysis
  of that session then gave no alert. This does not depend on the platform: the test gives the same counts on Linux.
- **Fix:** The crash stays unresolved until that analysis ends. Without an alert or a known bug, it is reported as unexplained.
- **Open:** Why both analyses missed the overflow in that run is not known. Under Wine a replay can judge idleness only
  by a period of silence.
- **Test:** `CrashMonitor.reports_crash_whose_verified_session_gives_no_alert`.
