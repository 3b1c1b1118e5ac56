# `adopt` ignores TimeoutStopSec=

- **Found by** a model tester, as a lead.
- **Symptom.** A restart inside a unit that allows an hour for its stop sends SIGKILL after 60 s.
- **Cause.** The table had no `stop_timeout`.
- **Fix.** `adopt` copies a timeout above systemd's default of 90 s, up to 24 h. Shorter ones still get 60 s.
- **Test.** `test_adoption_keeps_a_long_stop_timeout`.
