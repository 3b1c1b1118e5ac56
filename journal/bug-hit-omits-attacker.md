# The sender of an exploit that an execution filter stopped was not listed

- **Found by** independent model testers at a488f1a (`execution-hit-omits-attacker`).
- **Symptom.** `fleet status` omitted the one address whose variant had reached the service.
- **Cause.** A hit started no search for its session.
- **Fix.** A hit starts the search that a crash starts. Its result is `known_bug_reached`; finding nothing is not an unexplained crash.
- **Test.** `tests/system/test_execution_filters.py`: `test_hit_names_the_client_whose_input_skipped_screening`.
