# The agent did not follow a roster's port, site or name

Found by independent model testers at a488f1a: `roster-port-change-closes-fleet`, `site-move-keeps-directive`, `report-loses-renamed-host`.

**Symptom.** A new peer port closed all six hosts. A moved host kept its old site's directives, and a renamed one its name in events.

**Cause.** These values were taken from the roster only at start.

**Fix.** `adopt_roster` derives all three again. The old port stays open until the agent restarts, because hosts with the old roster can reach no other. Replacing the whole transport was rejected for that reason.

**Tests.** `test_fleet_follows_a_roster_that_changes_the_peer_ports` and its neighbours.
