# Open: a replica's status code is learned as a token

Found by a model tester at 0c4342d1. Version 0.4.0 has it too.

**Symptom.** A client reads a record and writes it back. It is blocked if the replica lacks the record and answers with a negative 32-bit code.

**Cause.** From reading: the code replaces the record's length byte, which overflows, and the probes do not clear that guess.

**Fix.** None has been tried. Ignoring a value that ends the shorter reply would also lose a ticket that only the live service follows with a notice.

**Test.** Expected failure: `status_code_learned_as_token`.
