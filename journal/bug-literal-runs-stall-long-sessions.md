# Literal runs stalled a few busy connections

Found by a model tester at b78bf57a: `pgbench_stalls_after_alert`. Version 0.4.0 does not have it.

**Symptom.** After an alert, eight pgbench clients completed 3 to 12 of 400 transactions/s.

**Cause.** Each request repeated a [guessed number](bug-guessed-number-changes-screening.md) by chance, and so got an isolated run. Eight waiting requests never count as an overload.

**Fix.** In long sessions, input that an overload would let skip screening gets that run from a budget: 32, and then one a second. It still runs in the shared replica.

**Cost.** A usual-looking variant from a clean address can hide behind such a number once, and cost a restart.

**Second fix.** Most runs still completed at most 1 transaction/s. A balance in a row that the replica lacked was replaced in later queries by bytes with a NUL, so the replica closed the connection and each request replayed its history. A decimal number is no longer replaced so. Test: `Translator.keeps_a_decimal_number_of_a_row_that_the_replica_lacks`.

**Third fix.** That left 6 to 160 transactions/s. A trace of every run showed five more causes:

| Cause | Fix |
|---|---|
| The `1` of `UPDATE 1`, with the space before it, matched the start of `130886`, so each session had guesses | A digit does not match a part of a number |
| The reply `BEGIN` to `begin` made the session that had loaded the tables a source of all others, and each replay repeated it | An echo in upper case is no token |
| A row that the replica lacks shifted the rest of the reply, which was learned as tokens. Their eviction made sessions replay their history | Bytes that an insertion has shifted are no values |
| Eight clients that await each reply never form a backlog that counts as an overload | The wait of long sessions accumulates. Beyond a limit, only those sessions skip |
| A stall ended an overload as if the load had fallen, and the old peak rate then ended each later one | That rate is forgotten with its overload |

With the first three alone, 401 of 438 transactions/s completed, none late and all screened. Prepared statements and a seed with rows still stalled. With all five, those two, 32 clients and an alert in mid-run have no transaction later than 2 s.

**Cost.** While long sessions overload screening, a usual-looking variant in one of them, from a clean address, passes and costs a restart. That works once.

**Failed attempt.** With `skip_screening = "never"`, prepared statements still completed 73 to 87 of 156 to 194 transactions/s. Evicting no session for input that a lock delays changed nothing: 64 to 70.

**Fourth fix.** A trace showed that the shared replica closed connections after a guess, and again in each replay of their history. Such a session now runs there without guessed numbers, while every bug is covered and no variant has passed. Omitting only the guesses that had been applied still left 1,646 late transactions in one of three runs.

**Cost.** A variant behind a short handle in such a session costs a restart. That works once.

**Open.** Prepared statements now complete 89 to 100% of their rate, but one of three runs on a saturated machine had one transaction later than 2 s. A seed with rows, which completed 7 of 244, was not measured again. Expected failure: `pgbench_stalls_without_skipping`.

**Tests.** `ScreeningProofTest.stops_guessing_in_a_session_that_a_guess_has_closed_while_covered`, `ScreeningProofTest.limits_the_literal_runs_of_a_clean_long_session`, `test_pgbench_completes_its_transactions_after_an_alert`, `Translator.keeps_a_number_that_starts_with_the_digit_of_a_binary_reply`, `Translator.learns_nothing_from_a_row_that_one_reply_lacks`, `SessionSources.command_that_a_reply_repeats_in_upper_case_is_no_token`, `SkipPolicyTest.skips_only_the_long_sessions_of_a_pool_that_keeps_waiting`, `SkipPolicyTest.keeps_an_overload_that_follows_a_stall_of_its_clients`.
