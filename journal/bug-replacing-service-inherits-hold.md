# An unrelated service on a removed service's port inherits its filters, and stays closed

- **Found by:** A model tester at 48b65cd6. A regression of 64c8c0dd: 0b26e6f7 and 0.4.0 serve.
- **Symptom:** One reload removes a service that has a filter, and adds another program under another name on its `listen` address. If the new service has no replica,
  it answers nobody (over 25 s, in 2 of 2 runs), for an alert about another program. It serves if it has a replica, or if there was no alert. This breaks P8 and B1.
- **Cause:** `find_predecessor` in `src/agent/service_renames.cpp` takes an equal listener for a rename. `FilterCatalog::list_former_names` now inherits from that name whatever the build, and
  `needs_verifier` holds input for the demoted filter until a replica refutes it.
- **Fix:** While no replica works, a filter of another name and another build holds no input. Its checks still apply where they fit.
- **Test:** `test_other_program_without_a_replica_is_served_on_the_same_port`.
