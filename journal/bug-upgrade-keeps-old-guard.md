# Installing the package over 0.3.0 stopped all service

- **Found by** independent model testers at a488f1a (`package-upgrade-stops-exempt-clients`).
- **Symptom.** Even exempt clients got no answer until the guard was restarted.
- **Cause.** The package restarted only the agent, which a guard of 0.3.0 refuses.
- **Fix.** It restarts the guard too if the old version is below 0.4.0.
- **Cost.** That upgrade closes connections once.
- **Test.** `tests/system/test_supervised_units.py`: `test_upgrade_restarts_only_a_guard_that_would_refuse_the_agent`.
