# Open: a unit without AF_NETLINK hides the client's destination

- **Found by** an independent model tester at 257a65a.
- **Symptom.** With `RestrictAddressFamilies=AF_UNIX AF_INET AF_INET6`, Apache served the primary address's site on
  every address.
- **Cause.** The supervisor runs in the service's unit, and reads the guard's tag with sock_diag.
- **Fix.** `adopt` now allows `AF_NETLINK`, and the manual asks for it. A drop-in file that was written by hand or by
  0.4.0 still has the fault: the supervisor has no other way to see the guard's socket.
- **Test.** The scenario `hardened_unit_gets_wrong_site` is an expected failure.
