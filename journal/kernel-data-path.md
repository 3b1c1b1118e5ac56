# The kernel data path

## Problem

The proxy imitated the socket layer, which caused most of the known bugs that lose data, and it cost Redis over half of its
throughput on a shared core. A prototype showed that `cgroup_skb` programs can capture at nearly bare speed, and that NFQUEUE
resumes held input in 9 ms where dropping takes 23 s. It had one set of programs and four rules for each service, one port, and a holder with
`CAP_NET_ADMIN`. The product needs 1,000 services on a machine and a guard without privileges.

## Who sends verdicts

The first plan was to hand the guard a bound queue socket. That cannot work (not tried): nfnetlink checks `CAP_NET_ADMIN` of the sender for each
message, and with that capability the same socket can rewrite the firewall.

| Option | Result |
|---|---|
| The guard has `CAP_NET_ADMIN` | Rejected: it parses client input. |
| One queue, whose reader in the loader forwards packets to the guards | Rejected: root would parse packets, and one service's flood would fill the queue of all. |
| Copy and drop, then inject again | Rejected: it needs raw sockets, and repeats NAT. |
| **One queue for each service. The guard reads it, and the loader relays fixed-size verdicts.** | Chosen. It costs one more wake-up for each batch, and screening stops while the loader is down. |

Only the chosen one was built. It had a side benefit: the loader keeps the socket, so one `NF_REPEAT` batch gives a restarted guard all held
packets, datagrams included. Opening the gate also uses `NF_REPEAT`, so the holder stores no payload.

The guard never calls `bpf`, which before Linux 5.19 needs privileges even for its own maps. All that it shares with the kernel is one mapped array.

## One rule, many queues

`xt_NFQUEUE` has a fixed number, the test kernel lacks nftables' `queue`, and `xt_bpf` can only match. A map from address and port to a chain would need the
loader for every new port. So twelve small programs each test one bit of the service ID, in a binomial tree of chains that only held packets enter.

The first version rewrote a parent chain for each new service, and an attachment took 30 ms: deleting a rule makes the next transaction wait for
RCU. With empty placeholder chains the tables only grow. 1,000 attachments then took 13 s at a load average near 50, mostly the grace periods of the map of maps.

## Selecting sockets

The plan was a map of namespace, protocol, address and port, filled by bind hooks. A stale entry would capture another program's traffic, and
removing entries on a foreign bind would let any user open the gate. So the socket's cgroup decides, cached in socket storage that accepted sockets
inherit, and the address map is only a hint for the firewall, which the socket hook corrects in both directions. A wrong hint costs one retransmission.

Verdict marks are random for each service. Listing sockets with `pidfd_getfd` was rejected: a brief duplicate can keep a closed socket in the service's epoll set. Only
activated sockets are duplicated, and the others are listed by sock_diag.

## Handshakes at a closed gate

Wrong guess: that handshakes should pass, as they did with the proxy, so that a client with a short connect timeout survives a closure. The connection then belongs to the running
process. In a fault test, clients sent a record and closed their sockets during a closure. 40 of 40 lost it without an error when the service restarted, and 20 of 20 when Redis
had `timeout 3`. The proxy connected to the service only at the opening.

Holding only the last ACK would not survive a restart, because the request belongs to the old listener. So the SYN is held. A client now fails visibly at its connect timeout,
and a TCP health check fails during a closure.

## Capture

- The prototype sharded rings by client. One ring over many blocks keeps four times as much of a single large exploit in the same memory.
- A hard freeze would let a harmless handled fault hide the next exploit, so traffic continues in a spare ring.
- Wrong guess: the guard ended a freeze only if it saw one. The kernel notices a fault only with the next packet, so on a quiet service the freeze began after the
  query, and the next crash had only the spare ring. Now each query ends it and keeps its copy for 5 s.
- Copying logins out of the head ring in time would need a process that wakes on a day without a worm. The socket keeps the first 1 KiB instead.
- Rebuilding all rings takes 0.1 to 0.4 ms with one session, 14 to 18 ms with 50 Redis connections at capacity, and 30 to 35 ms with 730 HTTP sessions (load average near 100).
  Merging the kept copy instead of sorting both saved about a third. That time is on the path to the first alert of a busy service, and has headroom.

## Screening

- A SYN or a reset can be forged, so only the socket's state starts or ends a session. sock_diag has no sequence numbers, so the loader runs a query program. That is one
  round trip for each new connection.
- The prototype reset connections with out-of-order data at the alert, which failed half of the uploads at 5% loss. That data now comes from the rings.
- NFQUEUE copies 65,531 bytes, and a loopback packet can have 65,535. The prototype lowered the MSS, which changes a service before any alert and misses existing connections.
  The match now saves the last bytes in shared memory.
- A local client of a socket that is bound to an interface arrives on the loopback interface, so the query missed its socket, and each packet was screened as a new
  connection. The socket hook now records that interface.
- Wrong guess: resets need no holding. A client that sends and aborts would have lost its held input.

## Old verifiers

The programs loaded on Linux 7.3, where the largest needed about 3,000 verified instructions, and failed three times on 6.1: it does not bound a byte swap,
it does not narrow a range at `!= 0`, and it did not finish the nested loops within a minute under QEMU. Masks and global functions fixed that (14,197 instructions). Test each change of
the programs on the oldest kernel. No 5.15 kernel was run.

## Reports from other agents

| Failure | Test |
|---|---|
| Events are lost while the consumer is slow | Rings need no consumer. `never_blocks_by_an_input_filter_after_a_gap`, `returns_no_record_that_a_concurrent_writer_has_torn` |
| A restarted unit loses its programs | `holds_ports_that_open_later_in_a_new_cgroup` |
| Status is healthy without hooks | `reports_detached_hooks_and_an_ended_loader` |
| Another product's programs | `coexists_with_the_hooks_of_another_loader`. An exclusive foreign program is untested. |
| The verifier's limit | `needs_at_most_a_quarter_of_the_verifiers_instruction_limit` |
| Paged and merged packets | `equals_what_the_service_reads_from_large_and_small_packets`, `passes_an_upload_whose_packets_exceed_what_the_queue_copies` |
| The queue or its socket overflows, or has no reader | `bounds_a_flood_and_keeps_room_for_other_clients`, `passes_no_exploit_while_the_queue_overflows`, `passes_no_unscreened_input_without_the_firewall` |
| `daemon-reload` detaches programs; lockdown; a memory limit | No test yet. The links are not systemd's. |
| A pinned map has an older layout | Open: libbpf refuses a map of another size, and no layout has been released. The first change needs a migration. |

## Throughput

The figures are in `docs/data-path.md`. By the server's CPU time, an attached service keeps 88 to 90% of its bare throughput with persistent connections, 83% with one request per
connection, and 81% for a UDP echo. The proxy keeps 12 to 32%. So TCP is at or just below the required 90%, and far from the target of 97%.

The hooks cost 1.2 to 1.7 µs for each small request on the server's core, and about as much on the client's, which processes loopback input. `perf` shows no single cause:
`filter_input` and socket storage lead, followed by the parser and nftables' rule evaluation, which every packet of the namespace meets. Untried: per-CPU cursors and counters,
testing the port before the full parse, and one allocation for a connection's state and head.

Wrong guess: that sampling is free because it is budgeted. The first traced replay of a long Redis session competes for the service's core for seconds, and cut three
runs of 3 s to 54 to 75%. The budget bounds only the average: runs of 20 s kept 89%.

With a filter, Redis is faster than behind the proxy, and the UDP echo slower: each datagram then costs two netlink messages and a wake-up of the loader.
