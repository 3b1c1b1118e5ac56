# A link-local client hung with `transparent`

Found by independent model testers at a488f1a: `transparent_link_local_hangs`.

**Symptom.** The client was accepted and got no byte.

**Cause.** Its address was bound with the scope of the LAN interface, from which `::1` is unreachable.

**Fix.** The address is bound with the scope of the loopback interface.

**Tests.** `test_link_local_client_is_served`.
