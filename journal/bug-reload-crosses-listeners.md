# A reload connected a client to another listener's back end

Found by independent model testers at a488f1a: `reload_crosses_listeners`.

**Symptom.** A client of a removed public port was answered by the administration port. Connections of the kept listener were dropped.

**Cause.** Listeners were identified by their position.

**Fix.** `match_ports` identifies a listener by its public address, or else by its back end. A moved listener takes its sessions to the new position.

**Tests.** `keeps_each_connection_with_its_listener_when_another_is_removed`.
