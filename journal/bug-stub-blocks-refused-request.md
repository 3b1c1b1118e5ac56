# Screening blocks a harmless request that the back end would refuse

- **Found by** a model tester at 0ed5287a. Version 0.4.0 has it too.
- **Symptom.** After an unrelated alert, the lookup of a long, unlisted key is blocked instead of answered.
- **Cause.** Screening accepts the stub's answer, and the replica then overflows.
- **Open.** Forwarding such input was tried, and [passed real exploits](bug-second-bug-behind-stub.md), which is worse. Both
  kinds behave identically in a replica; only the live back end can tell them apart.
- **Expected failure.** The scenario `stub_blocks_refused_request` in `tests/known_bugs`.
