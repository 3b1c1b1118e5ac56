# Saved witnesses that never gave a quorum displace newer ones

- **Found by:** a model tester at f8a12842, in a review of 30ef596e.
- **Symptom:** A new host gets three rosters before its first quorum, and restarts into the second. Only the second has enough running
  hosts. The host stays closed while its peers serve, until the absent hosts start or a roster marks them as not installed.
- **Cause:** A host keeps one earlier committee, and without any quorum that is its first. Since 30ef596e the first one also outlasts
  a restart. In simulation, the sequence passes without that commit's early save. The save stays, since its bug needs only one roster change.
- **Attempt:** A closed host kept the committee with the smaller quorum. That passed this sequence in simulation. It was left out because
  it can discard a saved committee that did give a quorum for one of absent hosts. Until peers answer, the host cannot tell which
  roster's hosts run.
- **Fix:** A host keeps every earlier committee while none has given it a quorum since its start. Like a saved one, each further
  committee counts only once another of its witnesses serves. It is saved at its first quorum.
- **Limit:** Seven earlier committees, and none is added to a table of over 128 witnesses, which keeps the traffic budget. Only one is
  saved, so a restart before any quorum forgets the others.
- **Tests:** `test_saved_witnesses_without_any_quorum_do_not_displace_newer_ones`,
  `Handover.new_host_joins_the_committee_that_its_peers_serve_on`.
