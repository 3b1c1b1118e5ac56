# A service could not write to the new volume of the data directory

- **Found by** an independent model tester at fde8cb0.
- **Symptom.** With `data_directory` in an otherwise empty volume, a service that names the volume only in its code
  could create nothing there. 0.4.0 did not have this fault.
- **Cause.** The volume looked like a directory of the agent, so the service got a read-only substitute.
- **Fix.** A substitute protects files that get replaced. A writable directory whose private entries are all directories
  needs none, since the mounts that hide them last.
- **Test.** `test_service_can_write_to_the_empty_volume_of_the_data_directory`.
