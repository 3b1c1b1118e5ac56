# Liars delay a site's reopening beyond 3 s

- **Found by:** a review of the simulator's seeds: only odd ones give this case liars, and the suite ran seed 0.
- **Symptom:** At 15% loss a returning site serves 3.85 to 4.15 s after the heal on seeds 1, 3, 5 and 7, against
  1.7 to 2.1 s on the even ones.
- **Cause:** Not traced. The likely one is the 2.9 s that a witness gets to deliver an alert that it lists.
- **Open:** No fix was tried. A shorter wait could open a host before a true alert has crossed a lossy link.
- **Test:** `test_site_serves_within_three_seconds_of_a_heal_among_liars` is expected to fail.
