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
| 1. Events are lost while the consumer is slow | Rings need no consumer. `never_blocks_by_an_input_filter_after_a_gap`, `returns_no_record_that_a_concurrent_writer_has_torn`. A session with a gap is still screened, and may enter an alert, because a replay proves either by itself. |
| 2. `daemon-reload` detaches programs | `tests/system/test_unit_independence.py` |
| 3. A restarted unit loses its programs | `holds_ports_that_open_later_in_a_new_cgroup` |
| 4. Status is healthy without hooks | `reports_detached_hooks_and_an_ended_loader` |
| 5. Another product's programs | `coexists_with_the_hooks_of_another_loader`, `refuses_to_load_below_an_exclusive_program_and_leaves_it_attached` |
| 6. A pinned map has an older layout | `keeps_enforcing_during_an_upgrade_from_another_layout`; see below |
| 7. Lockdown | `scripts/test-debian-kernel`: protection with `integrity`, and `KernelLockdown` with `confidentiality` |
| 8. The verifier's limit | `needs_at_most_a_quarter_of_the_verifiers_instruction_limit`: 3,737 instructions on 7.3 and about 20,000 on 6.1. A refused program is an error of the one request that needed it (`test_refused_kernel_programs_are_named_and_change_nothing`). |
| 9. A probe belongs to an inode | `test_probes_follow_an_updated_library_and_end_with_the_attachment`, `checks_a_process_that_executes_its_updated_program`, `checks_a_process_that_runs_a_replaced_file` |
| 10. A low limit of locked memory | `test_tocsin_needs_no_locked_memory`. A low `MemoryMax=` has no test; the error of the allocation names it. |
| 11. Headers outside the linear buffer | `gives_the_same_verdict_wherever_a_packets_buffers_end`, with fragments of 8 bytes |
| 12. Merged packets | `equals_what_the_service_reads_from_large_and_small_packets`, `passes_an_upload_whose_packets_exceed_what_the_queue_copies`. They use GSO on loopback, and no GRO of a device. |
| 13. The queue or its socket overflows | `passes_no_exploit_while_the_queue_overflows`, `passes_no_exploit_while_the_queue_is_full_of_held_input`, `bounds_a_flood_and_keeps_room_for_other_clients` |
| 14. A full queue, or none, lets input pass | The same, `passes_no_exploit_while_no_guard_reads_the_queue` and `passes_no_unscreened_input_without_the_firewall` |

For another layout, migrating the maps would need code for each pair of versions, and replacing the links in place would leave activated sockets ungated until the first scan.
So each version has its own pin directory, and the versions run side by side until each service is handed over. The test renames the current version's directory, because no second one exists.
The maps of the process hooks have no version yet. Their first change needs a directory of its own too; otherwise the new loader fails to start, and the gates stay closed.

The QEMU guests run with `-icount` and without sleeping, so their clocks depend only on their own instructions. Eight guests took 67 s and 7 CPU-minutes at a load average
of 40 to 80. Their single slow CPU exposed two races in tests.

## Further decisions

[Lost input](kernel-lost-input.md) and [throughput](kernel-throughput.md) have their own entries.
