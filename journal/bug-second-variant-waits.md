# Unrelated checks delayed the second variant of another build

- **Found by:** independent model testers at a488f1a (`second_variant_waits_a_minute`).
- **Symptom:** The filter came after 59 s.
- **Cause:** Every check of any service drained the one budget of deferred alerts.
- **Fix:** Each service has a budget, which only checks without a proof drain. Variants of a claim that has reproduced
  keep the old budget.
- **Cost:** None measured. Three recent fruitless checks of the same service still delay a second variant by up to a
  minute; a larger budget would exceed three checks in a storm of variants.
- **Test:** `Delivery.unrelated_checks_do_not_delay_the_second_variant_of_another_build`.
