# A damaged roster brought back an older one without a warning

- **Found by:** A model tester at 0b26e6f7, by reading. The test reproduced it on the agent.
- **Symptom:** With one bit of its newest roster changed, the agent started on the older one, which may list removed hosts. Only its log said so.
- **Cause:** `load_newest_roster` ignores an invalid file, and nothing passed that on to status.
- **Fix:** At start, the agent renames a damaged update to `damaged-roster.signed`, and copies a damaged `roster_file` to
  `damaged-roster-file.signed`. Status warns, and mentions removed hosts, until the operator removes the file. An intact roster of a former
  operator key is not damage.
- **Cost:** Until a peer offers a newer roster, the
  host still admits every host of the older one: it has no other list of peers.
- **Test:** `test_status_warns_of_a_damaged_roster`.
