# SIGTERM left an adoption half done

- **Found by** independent model testers at a488f1a, as a lead without a script.
- **Symptom.** The unit was down, and its table stayed in the configuration, so later reloads and adoptions were
  refused.
- **Cause.** The command ignored only the signals of a terminal.
- **Fix.** It also ignores SIGTERM once it has begun to change the host. Each step has a time limit.
- **Test.** `test_adoption_finishes_after_sigterm`.
