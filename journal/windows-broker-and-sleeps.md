# Windows: unprivileged workers, and sleeps that outlast a round

Nothing here ran on Windows. Times are of real processes under Wine 8.0, on 4 cores of a loaded machine.

## Workers were SYSTEM

Workers and screeners parse what replicas control. They were SYSTEM because of the network filters, the named window
station, the NetworkService logon, the private staging directory and the build's files.

| Option | Result |
|---|---|
| Remove all privileges but four (0.5.0) | No confinement: SYSTEM can regain them, and reads the key. If NetworkService failed, replicas were SYSTEM too. |
| The agent serves the requests | Not built. The parser would be in the process that holds the key, and the shared worker protocol would change. |
| The worker names packages and files, and a broker validates the names | Not built. Validating Windows paths is harder than accepting none. |
| **A broker that accepts only numbers** | Chosen. It derives each package name from its own staging directory, and sends the files' content before it reads any request. |
| A worker at low integrity | Not built. Microsoft documents the launch of an AppContainer for ordinary processes only, and a failure would leave every host unprotected. |

The cost is one more process for each worker, and one copy of the build's files through a loopback socket. It is not measured,
because no replica starts behind a broker under Wine.

Only SYSTEM can log on NetworkService. An administrator's worker keeps its user, whom the key's ACL admits. So an elevated
process now labels private files high with no-read-up, and workers are medium. A key of 0.5.0 has a medium label. That matters only under
an administrator's agent, and there the worker's attempt to open the real key makes it refuse to start replicas.

Wrong guess: the token's default owner could be set. Wine does not implement that, and the default DACL is enough.

Under Wine the tests show the protocol, its validation, the token's groups and privileges, the second process with its
channel and spec, and the refusal when the key is readable. They show no denial of access.

## Two limits that stay

- **Rebinding.** "Using SO_REUSEADDR and SO_EXCLUSIVEADDRUSE" says that an exclusive port cannot be bound again while one of
  its connections is active, and that a peer with a zero window can keep it so. It offers a graceful shutdown, which needs that
  peer and a process that has not crashed, and `SO_LINGER`, which resets connections and discards their replies. Without the
  option, another process can bind a specific address under a wildcard listener and bypass the guard. A listener that the
  agent keeps open would help restarts of the guard only, and was not built.
- **Long paths.** The prefix `\\?\` would let the worker write a longer path. But "Maximum Path Length Limitation" lifts the
  limit only for programs whose manifest opts in, and "SetCurrentDirectory" says that a longer current directory makes
  `CreateProcessW` fail. The unmodified service would miss files and diverge silently, so the copy still fails, now with its reason.
  A copy's path has the same length as in 0.5.0.

## Event streams stalled screening

A round awaited each new loop of sleeps for 1 s, admitted 16 new connections, and held all other input. Earlier fixes were
heartbeats (alone they passed 2 of 3 runs) and not restarting a scan for small output. They ended the timeouts, but not the delay.

A scan shows that a thread sleeps, but not for which request.

| Option | Result |
|---|---|
| Each step awaits only the sleeps that began in its round | Built. A variant passed behind a pooled thread that slept in successive requests, and behind a lock that a sleeping thread held. |
| Each step awaits all sleeps | Not built. Every request still waits 1 s, and steady traffic makes a pooled thread look periodic. |
| Output on a stream as evidence that its thread is still there | Not built. One broadcasting thread can account for many streams, and hide another sleep. |
| The next option, but holding the round only for waits on user-mode locks | Built. At the system call, a wait for a kernel mutex looks like a blocking `recv`. |
| **The first option, only for threads that serve one connection** | Chosen. See `ConnectionThreads`. Unanswered input holds the round as before, and so does a wait of such a thread whose stack has no Winsock frame. |

Twenty subscribers, then an ordinary request 0.5 s later, in three alternating runs:

| | The request | All subscribers and five requests served |
|---|---|---|
| Sleeps hold the round | 2.61, 1.61, 1.63 s | 3.30, 2.32, 2.32 s |
| Chosen | 0.04, 0.07, 0.04 s | 1.13, 1.10, 1.11 s |

Open:

- Streams on pooled threads still delay other clients.
- An idle background thread looks like one that waits for a lock. Work that it does after a reply is no longer awaited while
  another connection's sleeping thread holds that lock. The live service's execution filter still applies to it.
- A pool that has started a thread for every connection so far looks like a thread for each connection.
