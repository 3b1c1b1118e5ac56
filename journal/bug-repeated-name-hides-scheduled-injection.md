# A repeated program name hides an injection behind a due time

- **Found by:** A model tester at b4f594eb. A regression of 2c346aba; 0.4.0 has it too.
- **Symptom:** Under `screen`, the marker program runs in the live service if the request repeats its name.
- **Cause:** By reading, the challenge tries four occurrences, and its failure counts as harmless.
- **Fix:** **Open.** None has been tried.
- **Test:** The scenario `repeated_name_hides_scheduled_injection` is an expected failure.
