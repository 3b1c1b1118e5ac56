# By default an alert held a password that replicas have only as a hash

- **Found by** the project's own list of known issues at 0c3dafc4.
- **Symptom.** Every host got the login, even that of another client with the attacker's address. So it did for a program that the client names, although the configuration had the password.
- **Cause.** The default was `"when-needed"`, which puts the 3 s promise first.
- **Fix.** The default is `"auto"`, which overwrites it; see [the decision](alert-secrets.md#withholding-by-default). The service test shows `passed_until_login` for such a login.
- **Cost.** Without `replica.login`, other hosts report such an alert as unverifiable and get no filter. That stays open: `test_other_host_verifies_an_exploit_behind_a_hashed_password`.
- **Test.** `tests/system/test_alert_secrets.py`: `test_hashed_password_is_withheld_by_default`, `test_status_shows_a_withheld_login_before_any_alert`.
