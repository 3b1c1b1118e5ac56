# A failed load of the kernel programs makes a closed gate permanent

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** `--detach-all` with 16 descriptors exited with 0, and no later command opened the gate.
- **Cause.** Without loaded programs a detachment skipped the kernel, and deleted the record. A record that could not be read counted as damaged.
- **Fix.** The last detachment, and `--detach-all`, remove all pins, which needs no programs. Any other one fails and keeps its record. A read error is an error.
- **Test.** `test_detach_all_needs_no_programs`.
- **Cost.** None known.
