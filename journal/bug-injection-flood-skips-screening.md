# A flood of injections from known addresses skipped screening

Found while profiling `labels` beside 500 and 1,000 variants/s from the clients' addresses.

**Symptom.** In three of six runs, 891 to 6,112 frames skipped screening, and variants reached the live service. Its check failed their calls.

**Cause.** A new program is the only sign of an injection. If its round had several steps, the input went to an isolated replica without counting as a hit. So it stayed in the budget, and passed as soon as the backlog had spent that.
No variant was ever proven, and no attack began.

**Fix.** Such input counts as an unattributed hit. It awaits its isolated run, and the start of that screener has the budget of an attack.

**Cost.** Benign input that shares a round with a new program cannot skip either.

**Test.** `skips_no_input_whose_round_has_run_a_new_program`.
