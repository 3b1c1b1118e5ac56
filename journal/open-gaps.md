# Open gaps

These narrow gaps were recorded as open, or as the limit of a fix, while 0.5.0 was developed, and their code still exists. They were not reproduced again for this list. [Known issues](../docs/known-issues.md) has the important faults.
Each name is that of the original record: `git show 92bf76b4:journal/bug-NAME.md`. That commit has all 534 of them. Their failed fixes are in the entry of each design decision.

## Leaks and isolation

- `data-in-package-directory`: replicas see a file that is added later to a root service's package in `/usr`, or to a package that is too large to copy.
- `replaced-private-paths`: in a directory that the service uses, a replaced file of the agent is hidden only afterwards. So are a recreated directory and a later mount.
- `environment-password-enters-alert`: a password that is a word of the service's own public files can stay in an alert.
- `candidate-reads-tls-key`: an old TLS key that no agent since 0.5.0 has loaded is an ordinary file for replicas.
- `udp-reply-to-other-client`: a late reply of a back end at `::1` can reach another client.
- `windows-unloaded-dll`: an uploaded DLL joins the build if a refuted script opens it by name.

## Wrong verdicts and missing alerts

- `long-exploit-has-no-alert`: no alert if needed input, such as the login, has left the session log, or if a busy host's search ends before the session.
- `credential-letters-hide-exploit`: with `replica.login`, no alert if the exploit needs most of a password's letters or a word that is no constant of the service.
- `cut-session-blames-client`: after a gap in the log, the sender of an answered exploit stays unnamed, and the host counts as not reached.
- `readable-posix-queue-stalls-replica`: a send to a full POSIX queue blocks a threaded replica if it has a timeout, or if the service has ever received from that queue.
- `helper-mount-check-refutes-alert`: by reading, a real helper's result counts although it depends on the clock, a process ID or the metadata of an open file.
- `helper-write-gives-false-filter`: by reading, a helper's write in `/tmp` succeeds only in the replica if the host has an entry of another type there.
- `minutely-job-fails-screened-requests`: a violation is missed if it is due late in a job that catches up on missed intervals.
- `restarted-sleep-hides-injection`: a sleep that restarts before any scan has seen it is not ended.
- `ignored-signal-ends-replay`: by reading, an ignored signal may end a replay early. Four runs with a sleep did not show it.
- `large-heap-hides-overflow`: an overflow behind 2 million allocations is missed if it crashes nothing.
- `oversized-read-hides-overflow`: a `read` that reaches over 96 KiB beyond the top of a replica's stack fails there.
- `scanned-plugin-refutes-alert`: the search for an unloaded plug-in ends at 3 levels, 2,048 entries or 128 libraries.
- `missing-ipv6-socket-refutes-alert`: hosts must bind a port's sockets of one address family in the same order.
- `reply-port-input-misplaced`: Windows cannot prove an exploit of a UDP reply port, nor can a service with eight listeners.
- `exited-main-thread`: by reading, before Linux 6.9 a service whose main thread has exited gets only exact input filters, and a later `bind` fails.

## Variants that pass

- `overflow-within-locals`: no check sees an overflow within a frame's locals or one allocation. Separately mapped allocations were not attempted.
- `heap-offset-variant`: no check covers an offset that a caller adds, an addition before a join of paths, a pointer into the middle of an allocation, or single stores.
- `other-call-site`: other functions that call an overwritten pointer in the heap are unchecked.
- `confined-process-unpatched`: a proxied process that forbids executable mappings has no check until it restarts.
- `decision-follows-wrong-bug`: an update that hardens and patches at once can pass a disablement to a second bug.
- `rename-drops-retained-check`: a rename that also changes `listen` is recognised only by a proof on the running build.
- `late-login-not-indexed`: screening misses a login whose reply has left the log, and an ID of up to four digits from another connection.
- `handle-before-list-hides-exploit`: screening takes a big-endian handle that differs by as much as the replies' lengths for a length field.
- `token-encodings`: screening does not escape a replica's token if the live one needed no escape.
- `divided-login-not-replaced`: a binary login is replaced only if it arrives in one segment.
- `timers-hide-variant`, `timer-history-stalls-connection`: a variant behind timers passes screening once the budget for such waits is spent, or behind a history of over 250 ms.
- `scheduled-injection-passes-screening`: screening may still take a loop of sleeps that are each shorter than `replay_timeout` for a periodic one.
- `unterminated-variant-passes`: input that hits only at the end of the stream passes if it exceeds 256 KiB.
- `reload-not-followed`: the supervisor does not see a reload through a control socket or `signalfd`.

## Benign requests that fail

- `floods-time-clients-out`: a flood from the clients' own addresses times benign sessions out.
- `uncovered-bug-overloads-verifier`: a bug without an execution filter can send all input to the verifier, which runs about 600 requests/s on four cores.
- `literal-runs-stall-long-sessions`: `pgbench` stalls after an alert while its input cannot skip screening.
- `guessed-number-changes-screening`: for a bug without an execution filter, a benign number that repeats one of a reply can be blocked.
- `positive-status-code-learned-as-token`: a record that is at most three bytes longer than a replica's status code looks like a handle.
- `http2-body-length-stalls-clients`: outside HTTP/2, a big-endian length before a NUL can be bound as a handle.
- `flush-timer-drops-datagrams`: behind a 200 ms timer, a screened UDP flow sustains at most 2,048 datagrams or 256 KiB in each 200 ms.
- `biased-pointer-refused`: a heap check can refuse a service that stores an out-of-bounds pointer.
- `code-templates-refused`: a code generator's template counts as client data if it arrives as an argument.
- `deep-recursion-stalls-after-alert`: checks become slow beyond about 200,000 live frames.
- `transfers-cut-short`: tracing can cut `splice` and `sendmmsg` short.

## The overlay and operation

- `absent-hosts-remove-fault-tolerance`: a roster of absent hosts that lasts over 10 s can leave a pilot with a quorum of all its running hosts.
- `unconfirmed-saved-witnesses-close-host`: only one earlier committee is saved, so a restart before any quorum forgets the others.
- `boosts-starve-closed-hosts`: a standby committee of 72 hosts took over 60 s to open on saturated cores.
- `second-variant-waits`: three recent checks without a proof delay another build's second variant by up to a minute.
- `stalled-alert-closes-service`: a check that times out on a replica with under 4% of a core, or in a loop on Windows, is retried while the gate waits.
- `version-3-alert-closes-old-host`: after an alert of format version 3, a restarted 0.4.0 host can stay closed.
- `large-promise-check-overloads`: the promise check of 48 hosts failed P2, P6 and P8 on seed 9202 at 4b07609. It was not traced.
- `damaged-log-is-silent`: damage to the store's last commit within a second of a crash looks like an interrupted write.
- `damaged-roster-is-silent`: a host with a damaged roster admits the hosts of its older one until a peer offers a newer one.
- `private-port-takeover`: nothing holds a fixed `backend` port while no supervisor runs.
- `pid-file-is-namespaced`: the PID file of a `command` service names another process.
- `tls-version-policy-is-bypassed`: the proxy can choose a client's cipher suite that the service would not.

## Windows

- `windows-unverified-services`: `ConnectEx` reaches no stub, and `max_scratch_bytes` is not enforced. The record also lists unmonitored child processes.
- `guard-defeats-service-keepalive`: the service's TCP keepalive has no effect behind the proxy.
- `windows-edited-file`: after over 48 MiB of a build have changed on disk, new replicas need a restart of the service.
- `windows-polled-queue`, `windows-unread-input`: a worker is missed if it polls at intervals over 250 ms or only after the start, and a socket that is polled at intervals over 2.5 s.
- `windows-absolute-timer-hides-exploit`: the thread pool of real Windows may wait without a timeout that a hook sees.
- `windows-missing-helper`: the name of an absent program is not recognised if the service decodes it first, which can give a false alert.
- `windows-closed-socket-keeps-route`: a socket that closes after the last `bind` keeps its route.
- `windows-reused-thread-id-skips-sleep`: one variant of about 950 passed screening beside event streams, for an unknown reason.
- `windows-silent-miss`: two analyses once missed an overflow on a loaded machine, for an unknown reason.
