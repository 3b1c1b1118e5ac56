# Two hosts at one address blocked the operator's next roster

- **Found by:** independent model testers at 96f2bbb9 (`reused_address_blocks_next_roster`).
- **Symptom:** `issuer authorise` and `issuer revoke` failed after DHCP gave a host the address of one that was down.
- **Cause:** A supplement may list an address twice, but signing required unique ones.
- **Fix:** Those commands sign the exported hosts as they are. To expire the former occupant would not suffice: the rate can delay that, and a thief of the key can omit it.
- **Cost:** None. An inventory still needs unique addresses.
- **Test:** `test_operator_signs_the_next_roster_although_two_hosts_share_an_address` in `tests/system/test_fleet_recovery.py`.
