# Input to a UDP service's reply port was replayed on its listening port

Found by an independent model tester.

**Symptom.** An exploit on the second port of a TFTP-like service gave no alert. After an alert for the listening port, the same bytes on a second port were blocked.

**Cause.** The log did not say that a session was on another port, and a replica opens its own only for a request.

**Fix.** Such a session keeps the last four datagrams of the flow that opened the port. A replay sends those first, and continues at the source of the replica's reply. An alert names that port as listener 7, and its input filter never blocks.

**Limit.** Hosts with version 0.4.0 or Windows cannot prove such an alert. A service with eight listeners has no free index, and is treated as before.

**Tests.** `test_exploit_gives_an_alert_and_is_blocked_only_on_its_kind_of_port`.
