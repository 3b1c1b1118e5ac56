# Clones and the source address

## Problem

A copy of a host's directory, started at another address, renewed its lease and served, but got no alert. The lease needs only replies
to the process's own datagrams. Alerts were pushed over links, which peers keep with the original. A host without links asked its
neighbours for alerts only if it had some itself.

The warning of a cloned key needed reports from most linked peers. A mostly hostile site could fake it, and a host that is alone in its site has no links.

## Delivery

| Option | Result |
|---|---|
| Peers serve the lease to one process for each key | Rejected on paper. Relays of 0.5.0 would still renew the clone's lease, and each move of a host would cost an outage |
| A clone closes when peers report it | Rejected on paper: a hostile majority of neighbours could close any host |
| A host without links always asks its neighbours | Chosen: one condition less. It works with 0.5.0 peers. The clone had the filter after 0.94 s (real processes, one run), where it had none after 15 s |

The clone and the original still share one identity. As witnesses they overwrite each other's hash chain, which costs the fleet one witness.

## Report

| Option | Result |
|---|---|
| A majority of peers, as before | Removed, for the two faults above |
| Peers compare nonce streams and warn | Rejected on paper: a replay after the peer's restart resembles a second process |
| A challenge under the host's own key, sent to the roster address | Chosen. It needs no peer, and nobody without the key can cause the warning |
| The same through a peer that sees the key alternate | Added, for two processes that both lack the roster address, or have no route to each other |

A process identifier in the challenge was unnecessary: a process never echoes its own challenge, so any echo is another's. That also
covers a copy of the process's memory, which has the same identifier. Such a copy repeats the original's nonces until the proof makes both
draw new ones. No test copies memory.

No protocol reports a clone that reaches neither the original nor a common peer. Such a clone has no quorum either, unless the fleet has one host.

## Source address

With a wildcard `listen`, packets left from the interface's primary address, and a firewall that lists the roster's addresses kept the host closed.

| Option | Result |
|---|---|
| Bind only the roster address | Rejected: a host that moves or is behind port forwarding could not start |
| A second socket on the same port | Rejected: with `SO_REUSEADDR`, another local user could bind that port too |
| `IP_PKTINFO` on each datagram, and `bind` before each dial | Chosen, while an interface with a link has the address. A docked laptop's dead interface would otherwise attract every reply |

The Windows form, with `WSASendMsg`, has only been compiled.
