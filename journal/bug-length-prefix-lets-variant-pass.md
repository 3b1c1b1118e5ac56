# A length prefix is bound as a handle, so a variant passes screening

- **Found by:** A model tester at 48b65cd6. A regression of 7a7e4ae2: 0b26e6f7 and 0.4.0 hold.
- **Symptom:** A Node service frames JSON with a big-endian length of four bytes, and a replica's replies have other lengths. After 50 benign requests on a connection,
  the first variant reached the service and cost a restart, in 4 of 4 runs. 0b26e6f7 blocked 10 of 10 in each of four runs, and 0.4.0 in its one run. Status warns in each version that replicas cannot follow. This breaks F5 and F10.
- **Cause:** `remove_insertion_values` in `src/binding/reply_comparison.cpp` no longer drops a byte that differs by as much as the replies' lengths. By reading, the
  `Translator` then replaces the prefix of a request of equal length, and the replica loses the framing of that connection.
- **Fix:** That commit is undone, because length prefixes are more common than the handles that it bound.
- **Test:** `Translator.keeps_a_length_prefix_that_equals_that_of_a_differing_reply`.
