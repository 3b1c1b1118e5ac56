# A detached service's firewall chains stayed

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** 40 detachments took the chains from 71 to 647.
- **Cause.** The tables only grew, because a deletion delays the next change.
- **Fix.** A detachment removes the chains that no other service needs.
- **Test.** `KernelOwnership.removes_only_the_chains_of_detached_services`.
- **Cost.** The next attachment can wait for one RCU grace period.
