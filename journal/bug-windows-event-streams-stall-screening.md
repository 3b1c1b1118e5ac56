# Open: on Windows, event streams stall screening

- **Found by:** a model tester at dc084b05.
- **Symptom:** After an alert, 20 subscribers that each get a line every 100 ms make ordinary requests time out.
- **Cause:** By reading, each new loop of short sleeps holds the shared replica for 1 s before it counts as periodic.
- **Fix:** None was attempted.
- **Test:** The scenario `windows_event_streams_stall_screening` is an expected failure.
