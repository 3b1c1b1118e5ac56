# Screening passed an exploit that followed a reply and a long sleep

- **Found by** a model tester at 0ed5287a. Version 0.4.0 held it.
- **Symptom.** The injection ran under `gate_policy = "screen"`.
- **Cause.** A skipped sleep made a replay inconclusive only if the request was unanswered.
- **Fix.** It always does, unless there is a proof.
- **Cost.** A harmless request that starts such a sleep [was held too](bug-sleeping-thread-holds-requests.md).
- **Test.** `test_screening_holds_an_answered_request_during_a_long_sleep` in `tests/system/test_proofs.py`.
