# Saved witnesses opened a host that had missed alerts

- **Found by:** an independent model tester, after [a fix](bug-absent-hosts-close-fleet.md).
- **Symptom:** A pilot host got a larger roster while it was stopped. It then started alone, served, and a variant
  gained control.
- **Cause:** It restored its former committee, which was only itself, although the added hosts had run meanwhile.
- **Fix:** A saved committee counts only once another of its witnesses states that it serves: a restart can join a
  handover, but not begin one. If all earlier hosts restart together while the added ones are absent, they stay closed,
  as in 0.4.0: they cannot tell that from a partition.
- **Retest:** Another model tester found that hosts then reopened 10 to 23 s late if the remaining witness had closed. They
  now ask it again every 2 s.
- **Test:** `test_saved_witnesses_do_not_open_a_host_that_starts_alone_with_a_larger_roster`.
