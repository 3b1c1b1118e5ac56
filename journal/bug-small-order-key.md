# An all-zero key in the inventory admitted a peer without a secret key

- **Found by** independent model testers at a488f1a.
- **Symptom.** A peer completed a handshake as that host.
- **Cause.** OpenSSL accepts Ed25519 keys of small order, for which anyone can sign.
- **Fix.** Inventories, new rosters and handshakes refuse all 14 encodings. In a stored roster the host keeps its index
  and counts as not installed.
- **Test.** `refuses_a_key_of_small_order_and_opens_a_stored_roster_without_its_host` in `tests/roster/roster_test.cpp`.
