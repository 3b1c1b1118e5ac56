# The size of an HTTP chunk was not corrected

Found by independent model testers at a488f1a: `chunk_length_not_corrected`.

**Symptom.** An exploit with an ID in a chunked body raised no alert.

**Cause.** Only binary and decimal length fields were sought.

**Fix.** A substitution follows the chunks from the end of the headers, or from the start of the message, and corrects the one that holds the value.

**Tests.** `ChunkedBody.size_follows_the_length_of_a_value`.
