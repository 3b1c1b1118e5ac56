# Open: deep recursion in a checked function is slow

- **Found by:** a model tester at dc084b05.
- **Symptom:** After an alert, a benign request with 10,000 frames takes 6 s. Version 0.4.0 has it too.
- **Cause:** By reading, the runtime has 4,096 frame records, and calls the tracer for each frame without one.
- **Fix:** None was attempted.
- **Test:** The scenario `deep_recursion_stalls_after_alert` is an expected failure.
