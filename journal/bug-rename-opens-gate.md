# A rename opens a closed gate and removes the filters

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** A reload with another `name` delivered held input on a cut-off host. On a connected one, a known trigger ended Redis.
- **Cause.** The loader identified an attachment by name and data directory, so the agent detached the old name first. With that fixed, the trigger still passed: the inherited filter's demotion ended at the verdict on the renamed alert, about 30 ms before the new filter existed.
- **Fix.** An attachment belongs to its unit or cgroup, and a new name takes it over (`attachment-identity.md`). The demotion ends in `install_filter`.
  A later tester gave the old name to another unit in the same reload, which still dropped the filter. The unit now decides who the predecessor is, and a recreated service starts with a closed gate.
- **Test.** `test_table_changes_while_the_gate_stays_closed`, `test_renamed_service_screens_until_it_has_its_filter_again`.
- **Cost.** None known.
