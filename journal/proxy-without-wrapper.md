# What remains of the proxy

## Problem

Version 0.5.0 started units under `tocsin exec` and proxied their sockets, so it imitated systemd and the socket layer. That caused 13 of its
14 known losses of data. Units now attach. But `command` services without root, and Windows, still need a proxy, and several of its losses had
been closed as "no fix is possible".

## The removal

One commit deleted 5,834 lines of `src` and added 1,857, with the fixes below. `src/supervisor/linux` went from 8,656 to 5,749 lines.
Much of the rest is shared with the observer and the launcher (builds, filters, isolation, the protocol).

The supervisor had 8 booleans and 6 optional deadlines for its life cycle, and now has one `State`. `ServiceRun` and `ServiceProcesses` have a `Phase` each.
The rules for daemons, successors and shell wrappers stayed, because `command` tables depend on them.

**Wrong guess: one back end for each listener.** The plan was to delete the choice among a port's sockets. But Redis with `bind 127.0.0.1 10.0.0.5`
behind a wildcard listener would then get wrong answers, or be refused after an upgrade. The refusal needs as much code as the lookup by destination, so the
lookup stayed. What went are its special cases: ports of `::1`, routes expected from the previous run, and transparent address families. `UdpSidePort` stayed too: an
unconnected `sendto` to the guard cannot be made to fail, so the only way not to lose that reply is to deliver it.

## Keepalive

The guard's kernel answers the service's probes, and `sock_diag` shows neither their interval nor their count.

| Option | Result |
|---|---|
| Guess both from the idle time | Tried before: it ended a connection that the service would have kept |
| The supervisor traps `setsockopt` | Not built: two ptrace stops for each connection of Redis or Go |
| The supervisor samples duplicates of live connections | Not built: a duplicate keeps a closed socket in the service's epoll set, which can crash it |
| The guard stops answering while its client does, with a socket filter | Worked as root. Linux 7.3 refuses `SO_ATTACH_FILTER` on TCP sockets without `CAP_NET_ADMIN`, so the packaged guard failed the test |
| The same with `IP_MINTTL` | Chosen. It also hides the service's reset, so the guard polls `sock_diag` while it is silent |

With an idle time of 1 s, an interval of 1 s and 3 probes, the service gave a vanished client up after 4.1 s when attached and after 5.1 s behind the proxy
(real processes, three runs each, all equal). Before, it never did. A connection with 120 probes survives the same outage.

## Late UDP replies

127.0.0.1 has 28,232 ephemeral ports, so they must pass to other clients, and a new guard does not know the used ones.

- A quarantine of released ports only moves the limit.
- Using 127.0.0.1 until its ports run out would pass an operator's test, and break a service's access rules days later.
- Chosen: address and port are a keyed hash of the client. A service that admits only 127.0.0.1 fails at once, and the changelog has the step. Opening and closing 65,536 such sockets took 0.8 s.

IPv6 has one loopback address, and a reply carries nothing else that could name its client. So a UDP table's `backend` at `::1` becomes 127.0.0.1. If its own listener has that port, as with
`0.0.0.0:53` before `[::1]:53`, no IPv4 address is free, and it stays. Refusing such a table would stop a working service at the upgrade.

## Which socket a client gets

A service that has only bound 127.0.0.1 may be about to bind a public address, or may be meant to be published. No observation tells these apart, so it needed a
decision: with `service_port`, the service's addresses count. That one rule fixes both the held client that got another socket and the loopback socket that stayed public.
With `{port}` the loopback address is the usual choice, and is still published.

With a PROXY header, an IPv6 socket cannot see the peer 127.0.0.1. Version 0.5.0 sent its clients to the IPv4 socket instead. Now they reach their own, from
`::ffff:127.0.0.1`, which nginx matches against 127.0.0.1.

## TLS greetings

To prefer HTTP/1.1 the guard first offered it alone, and had to end that connection if the service ignored the offer. Completing it lost a greeting, and abandoning
it ended a Python server without ALPN. The order is now reversed. A service without ALPN keeps its first connection, and only one that has chosen another protocol sees an abandoned handshake, once
for each run.

## Smaller decisions

- **Urgent data** is forwarded outside the inspected stream. Whether the service reads it inline is unknown, so either view would let a variant pass screening. While input must be screened it resets the connection.
- **Shutdown clients.** The supervisor used to reopen the guard for them, which failed behind a closed gate and without an agent. It now connects every process of a stopping service directly,
  and writes the PROXY header itself. That deleted the reopening. The kernel path trusts a service's own processes in the same way.
- **A missing port** delays the first start by `startup_timeout`. A shorter delay would end the recording of a slow start early. Replicas get the first port in its place, so listener indices stay.
- **Replaced private files.** A mount cannot outlast the file beneath it, so a shared directory now gets a read-only substitute too, and follows new entries once they are 1 s old. Without that age, the temporary file of `sed -i` would be shown.
  This showed that a substitute had never followed a replaced entry: `open_tree` needs a mount namespace, which the isolation forbids. A directory that the service itself uses cannot be substituted, and stays open.
- **Privileged ports.** A launched service is in a user namespace, so a transparent table on port 80 failed on the kernel path. A `cgroup/bind` hook waives the capability for the ports of the root-owned table. Giving it to the agent would not
  reach into that namespace.
- **A UDP send to another host** failed only if the socket had no interface. The service's `SO_REUSEPORT` sockets were bound to `lo` to keep them out of the reservation's group; now the reservation is.
  One socket still has that interface: an IPv6 one that takes a port over. It needs `SO_REUSEPORT` beside the reservation, which makes the kernel list it last, and only an interface outranks the earlier socket.
  Its send to an IPv6 host fails, but one to an IPv4 host succeeds and is lost (tried with plain sockets). Three fixes were rejected by reading. A reservation with `SO_REUSEADDR` during the bind admits another user.
  A steering program would also select sockets that are connected to one client. Binding the wildcard and then connecting rehashes the socket, but exposes the private port meanwhile.

## Failed fixes of the supervisor up to 0.5.0

[The wrapper](unit-wrapper.md) and [transparent routing](transparent-routing.md) have their own entries.

| Attempt | Result |
|---|---|
| Any failure of the main process ends the run with SIGKILL | Workers lost confirmed writes. |
| Wait `stop_timeout` for every survivor | Apache and dnsmasq were down for 60 s after a crash. |
| Do not wait for survivors that ignore SIGTERM | It killed a writer that was draining its pipe. Killing those that are idle for 10 s then hit one that slept, and one that waited for a back end or a shared futex. |
| Signal only the top processes; then also the child of a wrapper that resumes its `wait4` | A shell's deferred `trap` lost 100 of 100 writes. The second rule missed `$(server)`, `server & sleep 600` and a second `wait`. |
| After `stop_timeout`, the server gets its own SIGTERM and timeout | A script that respawns its server never stopped, and a second daemon got only SIGKILL. Signalling both at once lost the server's flush into that daemon. |
| The first `listen` marks the server | A start script's port probe caused a restart loop, reset held clients, and became the program of replicas. |
| A closed listener before an `execve` is a probe (085a9381) | So were a serial server that runs a helper, and a `listen` that the kernel had not run yet. A test for clients only narrowed that race. |
| A successor has the server's file name | A helper of that name became the build, and `server-1.1` was killed. Requiring its own session and no connection instead ended a launched server with an early client. |
| Patch a run when it reports its build | Once the report waited for all sockets, variants reached the marker during a restart. |
| Any handled signal clears the build flag | logrotate stopped exempt clients while the agent was away. |
| Extend the build flag's file | An agent of 0.4.0 then admitted nobody, and a guard of 0.4.0 nobody in 1 of 256 starts. |
| Report the stop before SIGTERM, so that new clients wait (021fc087) | The service's wake-up connection and a wrapper's shutdown client waited too, and the save was lost. Omitting the report for wrappers reset new clients, and was undone. |
| Redirect a stopping process's connection to its own listener | Each `connect` stops: a Python loop went from 56 to 252 µs. Disabling it for PROXY headers (8f04d94c) lost those services' saves. |
| Reopen the guard when a shutdown client connects (0fd77cd5) | It missed a second `service restart`, a PROXY header, and a library that the client loads (1,030 of 3,610 confirmed records lost). With those fixed, 0 of 7,982 were lost, but a reload or a stop of the agent still lost them. |
| Move the private endpoint at each `bind` | Rejected: servers open the new socket before they close the old one. |
| A restart awaits as many sockets as the previous run reported last | After a graceful exit that was none, and 30 of 30 public clients got the administration socket. |
| With a PROXY header, bind the socket for `::` to `::1`, or select it at its IPv4 address | nginx took a client of `fd00::5` for `::1`. With the second, a service that compares text distrusts `::ffff:127.0.0.1`. Both were undone at the time. |
| Give each further socket a private IPv4 address (8c2459f) | Redis denied clients of `::1`, and a socket at a broadcast address got no datagrams. |
| Reserve private ports with `SO_REUSEPORT` alone | Four regressions: memcached lacked `CAP_CHOWN`, a second UDP socket lost half of its clients, the reservation took a steering program's index 0, and `bind` failed after that program. `SO_REUSEADDR` during the bind was rejected, because another user could take the port. |
| The agent holds a fixed `backend` port until a supervisor connects | Another user's `bind` loop took it during the handover in 5 of 5 runs. Undone. |
| Give an isolated service the host's next process ID, by `set_tid` | The IDs were equal in 4 of 6 starts, and otherwise named a new foreign process. Undone. Rewriting the PID file breaks PostgreSQL, and without the namespace an exploit can signal the agent. |
| A read-only substitute for each directory that the launch does not mention | The service could not read a file that was added later. Undone at the time. Substituting the parent of `data_directory` also made an empty volume unwritable. |

The guessed keepalive [above](#keepalive) assumed 3 probes. A service that had set only `TCP_KEEPIDLE` to 3 s tolerates 678 s of silence, and lost its client in an outage of 10 s.
