# Each detachment leaks an event ring

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** 40 cycles left 42 rings of 128 KiB.
- **Cause.** Nothing deleted the entry of `event_rings`.
- **Fix.** The loader deletes it. The firewall chains of a detached service still leak: 73 became 649 in the same 40 cycles.
- **Test.** `test_detachment_frees_the_event_ring`.
- **Cost.** None known.
