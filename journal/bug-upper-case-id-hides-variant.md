# A variant passed behind an ID that a reply put in upper case

Found by a model tester at 6e221730.

**Symptom.** The service restarted.

**Cause.** Since 0d7cf9ed the ID counted as an echo, so the confirming replica lacked the session that had registered it.

**Fix.** Case is ignored only in words without digits.

**Test.** `SessionSources.id_that_a_reply_repeats_in_upper_case_is_a_token`.
