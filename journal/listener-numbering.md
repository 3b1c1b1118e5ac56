# Which port an alert means

An alert names each connection's port by an index. Attached hosts discover their ports and sort them, so one more port on one host shifts the others. Two testers made a true alert be refuted that way.

| Option | Result |
|---|---|
| Put the port's number in the alert | Not built. Hosts run one service on different ports, stored alerts have no number, and hosts of 0.6.0 could not read the new format. |
| Search only if the sender has another build | Not built. A build omits the environment and the first port's number, so equal builds can still differ. |
| Try every listener, the claimed one first (chosen) | No change of format. A true alert between equal hosts costs what it did. |

Connections that share a port at the origin share one here. Two ports of the origin may be one here, so two ports among eight listeners give 64 assignments, which is the limit. Beyond it the verdict is unverifiable.
An error on one port is reported only if no other gives a proof, because a status port may hang on foreign input.

A forger gains nothing by the search: it could always name any index. It does make a forgery cost one check for each port. That was not measured.
