# A late login was not found as the source of a token

Found by independent model testers at a488f1a: `late_login_passes_screening`.

**Symptom.** A variant passed if its login followed 16 other replies on its connection.

**Cause.** The log indexed the tokens of only the first 16 reads.

**Fix.** It indexes every reply, and keeps a session's first 96 and latest 160 keys.

**Cost.** The guard scans up to 2 KiB of every reply.

**Open.** A login in the middle of a session whose replies the log has dropped, and an ID of up to four digits that is used on another connection. Expected failures: `test_variant_behind_a_login_in_the_middle_of_a_long_session_is_blocked`, `test_variant_behind_a_short_id_of_another_connection_is_blocked`.

Once its reply is dropped, a token cannot be told from a forged one, which the live service refuses; binding it to another login would block without proof. A larger log only moves the limit. A short ID equals some number in an earlier reply for most requests, so each would replay other sessions.

**Attempt.** A build that indexed each short number with its field name, in the log and in the translator, blocked the variant behind a short ID. But it took `Content-Length: 120` of a reply for the source of another connection's request of that length, and gave the replica `Content-Length: 2`. It was not kept.

**Tests.** `SessionSources.finds_the_first_and_the_latest_tokens_of_a_long_session`.
