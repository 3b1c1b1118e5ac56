# Clients wait for the recording of a service that has no alerts

- **Found by** an independent model tester at 0c3dafc4; the regression by another.
- **Symptom.** A service that takes 8 s to start held its clients for a further 23 s after a restart of the agent.
- **Cause.** The gate opened only after the first build was recorded, which starts the service several times.
- **Fix.** After 3 s, a service without stored alerts catches up under an empty build ID, and is served. The first alert for it closes the gate until the recording has ended. The same script then waited 0.8 s.
  That first fix dropped a crash in this period, so the exploit raised no alert. Such events now wait for the detector, and a crash holds further input, which would overwrite the capture.
- **Test.** `test_service_without_alerts_is_served_before_its_build_is_recorded`, `test_exploit_before_the_recording_raises_an_alert`.
- **Cost.** An alert for an exploit in this period comes only after the recording. Without a crash, traffic can overwrite that exploit first.
