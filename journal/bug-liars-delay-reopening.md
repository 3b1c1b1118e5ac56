# Liars delay a site's reopening beyond 3 s

- **Found by:** a review of the simulator's seeds: only odd ones give this case liars, and the suite ran seed 0.
- **Symptom:** At 15% loss a returning site serves 3.85 to 4.15 s after the heal on seeds 1, 3, 5 and 7, against
  1.7 to 2.1 s on the even ones.
- **Cause:** Witnesses that list an alert and withhold it, which get 2.9 s to deliver. Seed 1 opens after 3.9 s, after 3.7 s with
  `invent-index` alone, and after 2.0 s if `invent-digest` replaces it.
- **Open:** Until the alert arrives, such a liar looks like an honest witness whose datagrams are lost. To open within 3 s, the wait
  would have to drop to about 2 s, or three round trips here. That weakens the opening rule, so it was not tried.
- **Test:** `test_site_serves_within_three_seconds_of_a_heal_among_liars` is expected to fail.
