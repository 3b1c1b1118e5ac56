# A replica's status code or error message was learned as a token

Found by model testers at 0c4342d1 (the code) and dc084b05 (the message). Version 0.4.0 has both.

**Symptom.** A client read a record and wrote it back. It was blocked if the replica lacked the record, and answered with a negative 32-bit code or a NUL-padded message.

**Cause.** The code `91 ff ff ff` counted as random bytes, and padding after the message as agreement of the replies. Both were thus certain tokens, which are never probed. They replaced the record's length byte, which overflowed.

**Fix.** Sign extension is not random, and words are no aligned field. Both values are now guesses, which a probe clears.

**Tests.** `test_record_is_served_if_a_replica_returned_a_status_code_for_it`, `Translator.a_negative_status_code_in_place_of_a_record_is_a_guess`, `Translator.a_padded_error_message_in_place_of_a_record_is_a_guess`.
