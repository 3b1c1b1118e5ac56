# Automatic stubs, and what a substitute of the start allows

## Problem

A replica got a refusal from every back end that the operator had not listed. A service that connects at its start had no replica, and one that connects for a request hid its bugs.
The start was audited by watching the live service for TCP connections and data files, so a true alert was refuted behind a Unix socket, a UDP back end, a configured stub, a lookup
under `/etc` or a refused system call. `memfd_create` was refused.

## Stubs

| Option | Result |
|---|---|
| Make every address local, and listen on all ports | It needs TPROXY or an `sk_lookup` program, which an unprivileged sandbox lacks, and does not cover Unix sockets. Not built. |
| Create a listener at each requested address | The peer address would be right, but routes and listeners would outlive a replica in its reused sandbox. Not built. |
| Stop at `connect`, and connect a duplicate of the socket to one stub for each socket type (chosen) | No state outside the replica. A resolver that compares the source of a reply, or does not call `connect`, gets no answer. |
| Replay the back end's recorded replies | They are live data (P7). |

A silent stub is worse than a refusal, because a service that awaits a greeting never listens. Closing after 20 ms would make a replay depend on the host's load. So the stub ends a
silent connection when every task is blocked, and then refuses that destination, which ends a reconnecting loop.

A UDP `connect` is no use of a back end: `getaddrinfo` connects to each result to sort them. Only a datagram that arrives counts. A UDP service's reply is told from a query by
whether any socket of the replica's network has the destination port, which replaces the guess that every datagram of a UDP service is a reply.

## The start

**First rule: any substitute of the start contains a proof.** It is simple, and right for a service that overflows only without its data. It was on main for half an hour. Redis with a dump,
PostgreSQL and Apache then lost a process to their first variant, and PostgreSQL refused benign clients during its recovery. Each gap that it found in the daemons' tests was irrelevant to the bug:
`/var/www`, a refused mapping of huge pages, a segment in `/dev/shm`, and the listing of a seeded directory.

**Chosen: enforce, then look for evidence.** One background job starts a replica without the substitutes, and replays 16 sessions that the live service has answered. Containing first and
confirming afterwards would leave every real service exposed to a restart for as long as a second start takes. Enforcing first blocks wrongly for about a second, and only in a service that needs the evidence.

No rule is right for all services. Two hosts that differ only in a data file of the start have equal replicas, and only one need be vulnerable. The remaining error blocks input that overflows
an uncorrupted replica, which P6 permits.

The first start of each worker stops at every system call, so the audit sees the replica's own failures and not the live service's successes. An audit that fails twice, or whose worker dies, contains the proof.

## Service test

| Rule | Result |
|---|---|
| The same first fields, or the same length (0.5.0) | It failed a Redis reply without its value, and passed an MQTT refusal, which has the length of an acceptance. |
| Any difference passes if the replay has used a substitute | `REFUSED` for want of a data file would pass. Not built. |
| A reply may omit, but add no word, type or status (chosen) | It needs a second replay to tell random words. |

One faithful session of four used to pass the test, so a health check hid a replica that served nothing else. Half of the bytes must now be faithful. A login that no replica can repeat has its own result,
because calling it a pass would overstate it, and calling it a failure would end `can_verify` for the bugs before the login, which a worm needs most.

Wrong guesses: that a reply moves only into an adjacent empty one (rsync and Dovecot needed matching in order), and that a longer binary reply is never the same result (Samba sends an interim one).

## Memory files

Two earlier attempts limited the number of files, or put them in scratch space, and each broke a service with a fallback. The memory check now adds the blocks of the open files. A file that only a socket or a mapping
holds is not counted; the CPU limit bounds how many pages a replay can write. The tracer performs `ftruncate`, because a sparse arena of 1 GiB exceeded the replica's file size limit.

## The main job on stock daemons

`tests/system/test_daemon_modules.py` attaches ten daemons with data and no replica settings. Eight passed at the first run. vsftpd and CUPS were contained needlessly: by a refused
`clone` with new namespaces, by vsftpd's test that its root is not writable, and by the removal of an absent file.
