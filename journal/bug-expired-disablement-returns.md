# An expired disablement returned with a clock that was behind

- **Found by:** independent model testers at a488f1a (`expired_disablement_returns`).
- **Symptom:** A filter was disabled again after a boot.
- **Cause:** The record stayed in the store, and was compared with the wall clock.
- **Fix:** It is deleted at its expiry, which the monotonic clock times.
- **Test:** `test_expired_disablement_leaves_the_store`, `test_backward_clock_step_does_not_extend_a_disablement`.
