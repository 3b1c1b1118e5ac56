# Open: a Windows exploit once gave neither an alert nor a warning

- **Found by:** a model at a56dd58, in the set-up of `late-wait-stalls-screening` on a loaded machine. Three more runs
  held.
- **Symptom:** The service crashed. After 60 s, status showed one investigation, two analyses, no detection and no
  unexplained crash.
- **Cause:** Not traced. By reading, `trace_crash` counts a crash as explained by a verified session even if no alert
  follows.
- **Fix:** None was tried.
- **Test:** None repeats it.
