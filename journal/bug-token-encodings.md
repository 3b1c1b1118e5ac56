# Tokens were compared without decoding

Found by independent model testers at a488f1a: `token_encodings_not_bound`.

**Symptom.** An exploit raised no alert if its token had lower-case percent escapes or JSON escapes, or was sent as Basic credentials.

**Cause.** The index held one exact percent encoding of each token.

**Fix.** Replies and the first 64 KiB of a request are also compared after decoding. Any escaping in a request is bound with the existing transform. Decoding a reply, and Basic credentials, need new ones and so format version 3.

**Regressions.** A token that starts with `\/` was matched without its backslash. Overwriting a bound value made Basic credentials undecodable, so now only the token inside them is overwritten.

**Open.** If the live token has no character that needs an escape, nothing shows that the client would percent-encode another. Expected failure: `test_variant_is_blocked_if_only_the_token_of_the_replica_needs_an_escape`.

**Undone attempt.** b748b8df also ran such input with the replica's token encoded. A model tester at 0a55ba21 showed that this blocks a benign query that nearly fills the buffer, because the escapes lengthen it. A probe with a longer, invalid token does not reveal that if the service checks the token first. A block without proof is worse than a restart.

**Tests.** `TokenEncodings`, `EscapedText`, `test_query_is_served_if_only_the_token_of_the_replica_needs_an_escape`.
