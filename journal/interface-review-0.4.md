# Reading version 0.4.0 against the interfaces that it relies on

[interface-review.md](interface-review.md) and [kernel-review.md](kernel-review.md) cover 0.3.0. This reading
covers the Linux code that has changed since, up to 49beb48.

## What was read

| Code | Interface | Findings |
|---|---|---|
| `tls/`, `guard/proxy/` | OpenSSL: resumption, server names, renegotiation, the error queue, threads | 1 to 4 |
| Resending in the guard and the supervisor | `recv`, `sock_diag` | 5, 6 |
| The session log, `detector/`, the binder and the minimiser | What an alert may hold | 7, 8 |
| The enforcer, patching, injection and the runtime's frame and write checks | ptrace, seccomp, `/proc` | 9 to 12 |
| `sandbox/linux/{confinement,checkpoint,spec}`, the screener's Linux part | Namespaces, capabilities, `chroot`, seccomp | 13 |
| `store/`, the filter catalog, the alert archive | SQLite; the commit path is unchanged | None |
| `transport/tls.cpp`, `datagram_cipher.cpp` | Peer verification, nonces, reflection | None |

The PROXY parser has only moved. Its header precedes both handshakes, and does not count as read input. HTTP framing now
uses llhttp. Seventeen unusual requests (trailers, conflicting lengths, upgrades, folding), whole and byte by byte, ended
where RFC 9112 says or continued as a stream.

Windows, the overlay, the tracer's interpreter and the screening scheduler were not read.

No path from a replica or its owner to the network, the live service or the host key was found.
A new test inspects running screeners.

## Findings

Each has a test. All but number 6 were seen to fail without the fix; the tests of number 8 use a model of a service.

| | Fault | Fix | Commit |
|---|---|---|---|
| 1 | A resumed TLS 1.2 client reached the service without its server name. OpenSSL stores only a name that a callback has accepted. | A callback accepts it. | 006d87e |
| 2 | OpenSSL answers each refused renegotiation with a warning, which queued without limit for a client that did not read. 16 MB of input took the guard from 9 to 132 MiB. | The connection ends, at 9 MiB. | 006d87e |
| 3 | An earlier entry in the thread's error queue failed a healthy read. No input that leaves one is known. | The queue is cleared. | 006d87e |
| 4 | At a task limit the guard hung on its first handshake: Asio's pool joins the threads that it could start, without stopping them. | The guard starts the threads itself. | b2bf41c |
| 5 | A request that the service had executed after `MSG_PEEK` was resent, and ran twice. | The supervisor observes peeks. After one, only the listen queue is resent. | 1d901eb |
| 6 | After screening had discarded a session's history, a resend would have delivered only the later input. | Such a session is not resent. | 1d901eb |
| 7 | Tokens were indexed by a hash of the address, and IPv6 addresses collide easily. A stolen token brought another address's login into the script. | Addresses are compared. | 7450304 |
| 8 | An unneeded connection stayed in the alert if one trial was inconclusive, or if removing it moved the crash. | Three attempts, and the proof decides. | 45ed11e |
| 9 | A program that was renamed while it ran was not patched, and no failure was reported. `/proc` shows the new name. | Mappings are matched by inode. | 265aa19 |
| 10 | The same held for a process whose mappings the supervisor may not read. | That is a reported failure, so all input is screened. | 265aa19 |
| 11 | Injected calls pass the process's own seccomp filter. Patching killed all five children that had confined themselves after the start, which no trial sees. | After the first death the others stay unpatched, with a failure until they end. | 7345528 |
| 12 | The emulated `getsockname` used `PTRACE_POKETEXT`, which ignores page protection and rewrites neighbouring bytes under running threads. | `process_vm_writev` | 77a1660 |
| 13 | After a renewal and a reload, replicas could read a listed copy of the TLS key that the service still used. Copies with CRLF were never recognised. | The supervisor remembers each key's first line. | 3be07b8, c98df7d |

For number 5, resending only the listen queue for every service would need no tracing, but would fail the accepted clients
of each event loop. The kernel reports no trace of a peek. A round trip to a Python echo service took 165, 143 and 125 µs
without a peek, and 147, 143 and 135 µs with an observed one (real processes, alternating, means of 20,000, six reserved
cores of a busy machine).

For number 8, publishing nothing after an inconclusive trial was rejected: an exploit that hangs without its first
connection would never raise an alert.

Wrong guesses: that a root replica could leave its root with `chroot` (the root covers that of the mount namespace),
that frame records outlive a disabled filter (each plan has a new function ID), and that live replies reach fleet
reports (those carry only a flag).

## Open points

- The first confined process of number 11 still died: see [confined processes](confined-processes.md).
- Clients behind one address cannot be told apart. If the proof needs a connection of another such client, it is in the alert.
- A peek at exactly one byte is not observed.

From reading only:

- A replaced TLS key that stays in a listed directory is an ordinary listed file for the next supervisor. So are
  other keys and other encodings.
- A check's trap in a thread that blocks that signal makes the kernel reset the service's handler for it.
- Libraries that a renamed program loads later do not join its build.
- A worker that is started without waiting holds copies of the agent's descriptors until it executes, which delays the
  end of a connection that the agent closes meanwhile.
- The guard's ticket key lasts until its certificate changes or it restarts.
