# nginx's binary upgrade failed after adoption

- **Found by** an independent model tester at 257a65a.
- **Symptom.** The new master bound its ports again, and ended with EADDRINUSE.
- **Cause.** `getsockname` on an inherited listener gave the private address, which matched no `listen` directive.
- **Fix.** For a TCP socket without a peer it gives the address that the service requested.
- **Test.** `test_adopted_nginx_upgrades_its_binary`.
