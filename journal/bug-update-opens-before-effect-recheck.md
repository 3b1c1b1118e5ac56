# After an update, a host opened before it had checked its own script alert

- **Found by:** an independent model tester, during the work on 0.7.0.
- **Symptom:** In a fleet of one, an update moved the vulnerable line of a Node script. The gate opened at once, a held variant ran, and the new filter came 1 s later.
- **Cause:** The opening awaited only peers' alerts. A demoted filter screens while stored alerts are checked again, but effect types have no screening.
- **Fix:** A closed service also awaits the first three attempts at each inherited effect bug (`FilterCatalog::awaits_effect_recheck`), unless its replicas fail.
- **Test:** `test_update_opens_after_the_filter_for_the_new_build`.
- **Cost:** After an update, such a service opens later by the checks of those alerts.
