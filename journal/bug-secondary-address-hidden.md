# A service saw the route's address, not the one that its client chose

- **Found by** independent model testers at a488f1a (`address_based_host_gets_wrong_site`).
- **Symptom.** Apache served one site on both addresses of a host.
- **Cause.** The guard never passed the destination on, so the emulated `getsockname` used the route to the client.
- **Fix.** The guard tags its socket before it connects, and the supervisor reads the tag with sock_diag. Reusing the client's port as the
  key was rejected: a local client owns that port already. UDP and listeners without `transparent` are unchanged.
- **Test.** `tests/system/test_packet_info.py`: `test_apache_serves_the_site_of_each_address`.
