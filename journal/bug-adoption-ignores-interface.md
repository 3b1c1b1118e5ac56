# Adoption ignored SO_BINDTODEVICE

- **Found by** an independent model tester at 257a65a.
- **Symptom.** A service on `lo` became reachable from other hosts, and one on another interface from nowhere, while
  status was healthy.
- **Cause.** `adopt` read only the sockets' addresses.
- **Fix.** It refuses such a socket and names the interface. The guard has no setting for one, and an address is not
  equivalent. A table that is written by hand is not checked.
- **Test.** `test_socket_of_one_interface_is_not_opened_to_others`.
