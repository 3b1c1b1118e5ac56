# A removed pin ends crash detection unnoticed

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** An exploit gave neither a warning nor a filter.
- **Cause.** Only the network hooks' links were checked.
- **Fix.** The loader keeps the process hooks' programs, and attaches one again within a second. The link of the module holds is not covered.
- **Test.** `test_removed_links_are_restored`.
- **Cost.** None known.
