# Open on Windows: SYSTEM processes, exclusive ports and long paths

- **Found by:** [the review of the confinement](windows-review.md), and independent model testers at a488f1a, by reading.
- **SYSTEM, reduced.** Workers and screeners remove all privileges but the four that start a replica. Replicas run as
  NetworkService if the self-test passes for that user, and otherwise as before, with a line in the log. No process is SYSTEM
  under Wine, so the code for NetworkService has never run.
- **SYSTEM, open.** A worker is still SYSTEM and an administrator, because it adds network filters and window stations. A
  compromised one could regain every privilege. Ending that needs a broker process.
- **Ports.** "Using SO_REUSEADDR and SO_EXCLUSIVEADDRUSE" confirms that an exclusive port cannot be bound again while
  one of its connections is active. By the same page, a wildcard listener without the option loses traffic to another
  process that binds a specific address, which would bypass the guard. The option stays.
- **Long paths.** A replica's mirror nests each full path below the staging directory, which can exceed `MAX_PATH`.
- **Test:** `test_self_test_fails_and_starts_no_replica` shows that no replica runs unconfined. `WorkerToken` tests the
  removal of privileges. Wine shows nothing else of the three.
