# Literal runs stalled a few busy connections

Found by a model tester at b78bf57a: `pgbench_stalls_after_alert`. Version 0.4.0 does not have it.

**Symptom.** After an alert, eight pgbench clients completed 3 to 12 of 400 transactions/s.

**Cause.** Each request repeated a [guessed number](bug-guessed-number-changes-screening.md) by chance, and so got an isolated run. Eight waiting requests never count as an overload.

**Fix.** In long sessions, input that an overload would let skip screening gets that run from a budget: 32, and then one a second. It still runs in the shared replica.

**Cost.** A usual-looking variant from a clean address can hide behind such a number once, and cost a restart.

**Open.** The scenario completed 230 transactions/s once, and at most 1 in four later runs. In a trace, the sessions stall before they count as long. From their second transaction on, each request has up to five guesses, each guess gets a literal run of 30 to 100 ms that replays another session too, and the replica closes the connection. Version 0.4.0 keeps up by skipping screening. Expected failure: `pgbench_stalls_after_alert`.

**Test.** `ScreeningProofTest.limits_the_literal_runs_of_a_clean_long_session`.
