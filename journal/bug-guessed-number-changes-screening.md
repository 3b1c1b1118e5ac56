# Screening ran a number that the client had not sent

Found by independent model testers at a488f1a: `translated_number_blocks_benign`, `translated_length_hides_variant`.

**Symptom.** A benign length of 500 became the replica's 5000 and was blocked. A variant's length became a small one, and passed.

**Cause.** Any number that repeated one of an earlier reply was translated as a handle, and that one reading decided.

**Fix.** The screener reports its guesses, by position. After a clean run the input also runs without them, all and each. After a failed one, each number is shifted towards the client's: if the run still fails, the number is a quantity and stays as sent. Requiring a hit of the unmodified input was rejected, because every variant behind a real handle would pass.

**Cost.** At least one more isolated run for each request of a connection with such a number. For a clean address with a long history that run omits the history, until a variant has passed.

**Open.** The verifier, which decides for a bug without an execution filter, still tries the translated reading first. No fix is safe. Take a live reply of 240 and a replica's of 400. A service that copies `n` bytes and one that copies `n + 400 - reply` behave identically in every replica, but the client's 240 is harmless in the first and an overflow in the second. Without a live check, serving the first gives a variant control of the second (`test_repeated_number_that_overflows_only_with_live_data_is_blocked`). Expected failure: `test_repeated_quantity_is_served_for_a_bug_without_an_execution_filter`.

**Tests.** `test_quantities_are_screened_as_the_client_sent_them`, `test_variants_are_blocked_if_they_repeat_a_number_or_need_a_login`, `Guesses`.
