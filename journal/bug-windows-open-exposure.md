# Open on Windows: SYSTEM processes, exclusive ports and long paths

- **Found by:** [the review of the confinement](windows-review.md), and independent model testers at a488f1a, by reading.
- **SYSTEM.** Workers are unconfined, and replicas keep that user. Another user needs a profile and ACLs that Wine does
  not enforce, and a mistake would make every host only relay. It was not attempted without a Windows host.
- **Ports.** "Using SO_REUSEADDR and SO_EXCLUSIVEADDRUSE" confirms that an exclusive port cannot be bound again while
  one of its connections is active. By the same page, a wildcard listener without the option loses traffic to another
  process that binds a specific address, which would bypass the guard. The option stays.
- **Long paths.** A replica's mirror nests each full path below the staging directory, which can exceed `MAX_PATH`.
- **Test:** `test_self_test_fails_and_starts_no_replica` shows that no replica runs unconfined. Wine shows none of the three.
