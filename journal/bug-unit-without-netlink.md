# A unit without AF_NETLINK hid the client's destination

- **Found by** an independent model tester at 257a65a.
- **Symptom.** With `RestrictAddressFamilies=AF_UNIX AF_INET AF_INET6`, Apache served the primary address's site on
  every address.
- **Cause.** The supervisor runs in the service's unit, and reads the guard's tag with sock_diag.
- **Fix.** The agent sends a sock_diag socket with the settings, which the supervisor keeps if it cannot create one. The service
  does not inherit it. The host's IPv6 addresses then come from `/proc`.
- **Limit.** `IP_PKTINFO` has no interface index for IPv4 in such a unit, so `adopt` still allows `AF_NETLINK`.
- **Test.** `test_apache_serves_the_site_of_each_address[no_netlink]`.
