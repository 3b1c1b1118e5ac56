# Status was healthy while every IPv6 client hung

- **Found by** an independent model tester at 257a65a.
- **Symptom.** A transparent service on [::] without the IPv6 routing rule showed as serving.
- **Cause.** Only the route from the back end's own address family was checked.
- **Fix.** A public IPv6 listener also needs the route from ::1.
- **Test.** `test_missing_ipv6_rule_is_a_listener_error`.
