# An error in a reply of fixed size was learned as a token

Found by a model tester at 6e221730.

**Symptom.** A client that read a record and wrote it back was blocked. Version 0.4.0 has it too.

**Cause.** Every difference in replies of equal length was a certain token.

**Fix.** A replica's message or small negative code is a guess there too.

**Test.** `Translator.an_error_in_a_reply_of_fixed_size_is_a_guess`.
