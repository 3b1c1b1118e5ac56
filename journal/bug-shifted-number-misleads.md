# One shifted number did not tell a handle from a quantity

Found by a model tester at 1a22977c.

**Symptom.** A variant restarted the service if its session held consecutive handles, a regression against version 0.4.0. A benign length was blocked if the service accepts only even ones.

**Cause.** The shifted handle was another valid one, and the shifted length an invalid one.

**Fix.** A shift avoids the last 256 numbers that the replica has issued. If the client's decimal number and the replica's have a common divisor, a second probe shifts by that.

**Cost.** One more isolated run for a hit behind such a number.

**Tests.** `test_variant_is_blocked_if_its_session_has_consecutive_handles`, `test_quantities_are_screened_as_the_client_sent_them`.
