# Crash and detection counters return to 0

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** Both were 0 a second after the first exploit.
- **Cause.** They belonged to the detector and the pool, which each change of the replicas replaces.
- **Fix.** The service adds those of earlier detectors and pools, without the events that a detector takes over.
- **Test.** `test_alerts_and_counters_stay_with_their_unit`.
- **Cost.** None known.
