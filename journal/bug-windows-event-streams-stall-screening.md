# Open: on Windows, event streams stall screening

- **Found by:** a model tester at dc084b05.
- **Symptom:** After an alert, 20 subscribers that each get a line every 100 ms make ordinary requests time out.
- **Cause:** By reading, each new loop of short sleeps holds the shared replica for 1 s before it counts as periodic.
- **Attempts:** The screener sent heartbeats during a round. With one after each scan that found only sleeps, the scenario
  passed once, but on overloaded cores requests still moved to isolated replicas. With heartbeats until the round had used
  250 ms of CPU time they did not, but the scenario failed with a backlog of 5.4 s. Neither was kept.
- **Test:** The scenario `windows_event_streams_stall_screening` is an expected failure.
