# A positive status code is learned as a token

- **Found by:** A model tester at b4f594eb. 0.4.0 has it too.
- **Symptom:** A client that writes a record back is blocked.
- **Cause:** The replica's code 404 in a reply of fixed size counted as its form of the live value.
- **Fix:** An integer that four or more NULs pad to the live value's length is a guess, which a probe clears.
- **Limit:** A record that is at most three bytes longer than the code still looks like a handle.
- **Test:** `Translator.a_padded_positive_status_code_in_place_of_a_record_is_a_guess`. The tester's script holds.
