# A Cyrillic password was published despite `"never"`

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** The alert held the password, and status did not warn.
- **Cause.** The rule for credentials counted bytes over 127 as filler. The search for constants also trimmed them as punctuation, and found the empty rest in every text. That second cause showed only after the first was fixed.
- **Fix.** Letters of UTF-8 count as letters, and so do the high bytes of a word in a line of text. UTF-16LE text is narrowed and gets the same rules; only a unit test covers that form.
- **Cost.** None.
- **Test.** `tests/system/test_alert_secrets.py`: `test_hashed_password_is_withheld_by_default`.
