# A random ticket was treated as a guess

Found by a model tester at 0a55ba21. Version 0.4.0 does not have it.

**Symptom.** If a binary login reply was longer in the live service than in a replica, a valid request was blocked for a bug that only an invalid ticket reaches. A variant whose ticket starts with unchecked bytes cost a restart.

**Cause.** [An earlier fix](bug-replica-error-learned-as-token.md) made every value of such replies a guess. So the input also ran with the live ticket, which a replica refuses, and a probe changed only the ticket's first byte.

**Fix.** Two values of at least four bytes that both look random are a token, as in 0.4.0. An error text, a length or a status code does not look so.

**Second fix.** A model tester at 0c4342d1 showed that one 4-byte ticket in 20 does not look random. A value is now also a token if both replies start with the same byte and agree in the four bytes after it.

**Limit.** Such a short ticket remains a guess if the replies differ directly after it.

**Tests.** The two ticket tests of `tests/system/test_replica_errors.py`, and `Translator.an_aligned_field_in_replies_of_different_lengths_is_no_guess`.
