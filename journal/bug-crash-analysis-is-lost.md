# The analysis of a crash is lost at a restart, or never starts

- **Found by:** independent model testers, at 14498a48 and before.
- **Symptoms:** An exploit crashed an attached service and gave no alert:
  1. if the recording of its build outlasted it, and it did not start again;
  2. if a new agent got the crash before the service's next start, also without a warning;
  3. if the agent restarted during the analysis, also without a warning;
  4. if the guard was restarting.
- **Causes:** The observer reported only a running build (1). The agent dropped a crash without a detector (2), kept it only in memory (3), and took a failed query for an empty capture (4).
- **Fix:** A crash stays pending until its analysis ends. The observer reports a crashed build that the agent lacks, with a cleared build flag, and then its stop. An empty file marks a pending crash for the next agent.
  A query without sessions waits for a guard that has the capture.
- **Rejected:** An acknowledgement from the agent to the observer. A supervisor of 0.6.0 ends its connection at an unknown request.
- **Tests:** `test_exploit_before_the_recording_raises_an_alert`, `test_crash_analysis_restarts.py`.
- **Cost:** A file is created and removed for each crash, off the event loop. A new agent logs `service_started` and `service_stopped` for a run that crashed in the last two minutes.
- **Left:** If the agent's first query has ended the freeze and both it and the guard then restart, a busy service overwrites the exploit. Status then warns.
