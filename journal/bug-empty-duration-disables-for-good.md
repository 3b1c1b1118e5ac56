# An empty `--for` disabled a filter without a time limit

- **Found by** independent model testers at a488f1a, as a lead without a script.
- **Symptom.** `filter disable ID --for "$UNSET"` reported success, and the filter stayed off.
- **Cause.** An empty text also meant that the option was absent.
- **Fix.** The option has the validator of the directives' scopes.
- **Test.** `test_empty_duration_disables_no_filter`.
