# Literal runs stalled a few busy connections

Found by a model tester at b78bf57a: `pgbench_stalls_after_alert`. Version 0.4.0 does not have it.

**Symptom.** After an alert, eight pgbench clients completed 3 to 12 of 400 transactions/s.

**Cause.** Each request repeated a [guessed number](bug-guessed-number-changes-screening.md) by chance, and so got an isolated run. Eight waiting requests never count as an overload.

**Fix.** In long sessions, input that an overload would let skip screening gets that run from a budget: 32, and then one a second. It still runs in the shared replica.

**Cost.** A usual-looking variant from a clean address can hide behind such a number once, and cost a restart.

**Second fix.** Most runs still completed at most 1 transaction/s. A balance in a row that the replica lacked was replaced in later queries by bytes with a NUL, so the replica closed the connection and each request replayed its history. A decimal number is no longer replaced so. Test: `Translator.keeps_a_decimal_number_of_a_row_that_the_replica_lacks`.

**Open.** The scenario now completes 6 to 160 transactions/s. In a trace the replica keeps up, with 4,000 requests/s, once the sessions count as long. That takes 6 s, because each earlier literal run also replays a session that matches by chance, in about 30 ms. The stall returned when the shared replica lost its sessions. Version 0.4.0 keeps up by skipping screening. Expected failure: `pgbench_stalls_after_alert`.

**Test.** `ScreeningProofTest.limits_the_literal_runs_of_a_clean_long_session`.
