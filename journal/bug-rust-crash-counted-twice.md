# One crash of a Rust service was reported twice

- **Found by** a review of 0.6.0.
- **Symptom.** A jump to an unmapped address gave two `service_crashed` events in an attached service.
- **Cause.** Rust's handler restores the default action and returns, so the fault repeats. A repeated crash was dropped only if it had no control transfer.
- **Fix.** It is also dropped if the first report had one.
- **Cost.** None.
- **Test.** `tests/system/test_filtered_processes.py`: `test_crash_that_rust_lets_happen_again_is_reported_once`.
