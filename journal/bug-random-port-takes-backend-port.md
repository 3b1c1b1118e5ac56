# A random private port could be the fixed port of a further listener

- **Found by:** `test_two_address_families_share_a_second_port`, which failed once with "Address already in use" and then passed 72 times.
- **Symptom:** An adopted unit with two ports does not start.
- **Cause:** The supervisor drew its port from 61000 up, and `adopt` assigns 61001 and up to further listeners. The failed run's port was not
  logged, so this is the probable cause of that run. The draw could also take the port of another unit that had not started.
- **Fix:** The two ranges are disjoint.
- **Test:** `PrivatePortRanges.random_port_is_no_backend_port_of_an_adoption`.
