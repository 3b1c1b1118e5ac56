# Whose input a packet is

## Problem

The firewall must choose a queue before the kernel has chosen a socket. It used a map from address and port to one service, which every socket on the port overwrote.
Independent model testers showed the results at 0c3dafc4: two services on one `SO_REUSEPORT` port lost half of their datagrams (199 of 400 answered), a service lost all 50 broadcasts
beside another listener, and a closed gate held an IPv6 socket of another program. A connection's role was guessed from the same map and cached for its life.

## Finding the socket

Only the last option was built. The others were rejected by reading.

| Option | Result |
|---|---|
| Better hints: families, several owners for each address | Cannot know which member of a `SO_REUSEPORT` group gets a packet. Its hash has a secret. |
| Visit the queue of every service on the port | A closed gate would hold the other members' packets. It is right for broadcasts, which use it. |
| Look up in the `xt_bpf` program | Socket filters have no such helper. Netfilter programs need Linux 6.4, and `tc` programs precede NAT. |
| Ask the loader for each packet | One more round trip, and the other programs would depend on a process. |
| **nftables' `socket cgroupv2`, whose result a program reads** | Chosen. It is the kernel's own look-up, and exists since Linux 5.13. |

A match cannot read an nftables register, so the rule copies each ancestor's ID into the packet's priority, runs the program and restores the priority. A map from cgroup to chain would need
the loader at each start of a unit. The programs share their result in a map keyed by the packet's address: after a verdict the rules run preemptibly, so a per-CPU slot could be overwritten.

A packet that the port's only service would pass still meets one rule. The others cost one look-up for each cgroup level. That cost was not measured, because the machine had a load average above 100.

The selectors remain for three cases: a socket of another cgroup, such as systemd's; no full socket, as during a restart or a handshake; and broadcasts. Each owner now has its own entry with a count of sockets, so none overwrites another.

## A connection's role

An accepted socket inherits its listener's `sk_max_ack_backlog`, and a connecting one has 0. That needs no table and so has no race with the attachment. Only `listen(fd, 0)` still asks the selectors, and a negative answer is not cached.

## Tags

Own packets and verdicts were tagged in the firewall mark. Reserving some of its bits would collide with somebody, and a table of flows would outlive its sockets. The priority means nothing for a packet that is
delivered locally, and a veth pair resets it. A verdict can set it from Linux 5.18.

An accepted packet now meets the rule again (`NF_REPEAT`), which lets a broadcast go on to the next service. A second base chain would have cost every packet a hook.

## Wrong guesses

- The first version loaded on Linux 7.3 and failed twice on 6.1: an argument of a global function is no map key there, and each stack frame is rounded up to 32 bytes (544 of 512).
  The two socket hooks are now small frames that call large ones. The largest program needs 6,151 verified instructions on 7.3 and 33,745 on 6.1.
- An exploit passed in 4 of 60 runs of a new test. The test had closed its client sockets, so the exploit sometimes reused a port and joined an earlier session.
- An open wildcard of a service outranked another program's exact address, until a reviewer reused a connection in `TIME_WAIT`.

## Not solved

A broadcast is one packet until the socket layer copies it, so it waits for all receivers. Passing it to the others at once would need the later injection of a copy that only the service gets,
and the loader cannot inject a broadcast without sending it to the network. That was not attempted.
