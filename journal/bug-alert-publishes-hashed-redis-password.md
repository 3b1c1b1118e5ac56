# An alert published a hashed Redis password

- **Found by** an independent model tester at 14498a48.
- **Symptom.** With `user default on #SHA256`, peers received the whole password if it held `=` or had 160 characters, without a warning and also under `"never"`. A pipelined `AUTH` was published with the warning.
- **Cause.** Redaction judged each run of text between delimiters by itself, and by syntax alone: the text before `=` was a keyword, 128 bytes were the limit, and only an inline command or an earlier message showed a login.
- **Fix.**
  - The password of a RESP `AUTH` or `HELLO` is one labelled value, whatever it holds (`binding/login_commands.h`).
  - With evidence of a login, a needed value is a credential also if it is long or precedes `=`.
  - Up to three replays find a pipelined login in any protocol: the replies to the message's start differ if the value is filler. They run only if the configuration has a hash and an unexplained value remains.
  - Once a value is withheld, no host that needs it can verify the alert, so the text around it is overwritten too. That covers delimiters and spaces in a password.
  - Runs of under four bytes that delimiters join are one value if they mix digits and both cases.
- **Rejected.** Treating every needed keyword as a credential. The constants of a JAR file cannot be searched, so by reading, the field names of a JVM service would have made its alerts unverifiable.
- **Wrong guess.** The first probe cut the message at the value's end. A Mosquitto password with `=` or a space was then incomplete in both replays, and stayed. The cut is now at the next control byte, or behind the line.
- **Tests.** In `test_alert_secrets.py`: `test_redis_pipeline_discloses_neither_its_password_nor_its_data`, `test_mqtt_pipeline_discloses_neither_its_password_nor_its_data` and `test_hashed_password_is_withheld_across_its_delimiters`. Also `login_commands_test.cpp`.
- **Cost.** An alert whose password used to be published is now unverifiable on other hosts without `replica.login`, like any other behind a hash. [The times](bug-alert-keeps-unneeded-client-data.md) include this change.
- **Open.** `cat:dog;owl` behind `LOGIN` stays (`test_alert_omits_a_hashed_password_of_short_words`). Joining all such runs would also withhold a needed `a=1&b=2`.
