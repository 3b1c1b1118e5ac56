# Replicas of Debian's daemons

Four of 13 daemons passed `service test` in 0.3.0. The aim was a real client's session in a replica of each,
without a rule for any one protocol. The tests boot systemd in namespaces (2 to 4 s each), because the
emulated units had hidden what `Type=` and hardening settings do. Commits: 904ef0b, 176add2, 8d8f879.

## Root

Replicas ran as `nobody`, and `setuid` only pretended to succeed. Samba, OpenSSH, vsftpd and Postfix check
that they are root, that their files are root's, and that dropping root has worked.

| Option | Outcome |
|---|---|
| Map several IDs | Needs `newuidmap` or root. Not built. |
| `LD_PRELOAD` | Misses raw syscalls and static programs. Not built. |
| Answer the ID calls from the tracer | Chosen. Each costs a ptrace stop, only for root services. |

`chroot` is real, because paths change after it. A replica that leaves its chroot reaches only its own root,
which covers the root of the mount namespace; a test does exactly that. vsftpd then wanted `setsid` to
have worked, and a chroot that it cannot write to.

## Files

Directories that the live start touches now exist in replicas, empty and with their modes. `fallocate`
became `ftruncate`, so etcd's preallocated logs are sparse. Adding `/etc/passwd` and PAM's files to every
replica was rejected: most services do not need them, so `adopt` lists them instead. Choosing
automatically whether to skip start scripts needed three heuristics (sidecars, generated files, inherited
descriptors), so it is a key. Every later failure was solved from the new error text, except the two below.

## Ports

Giving a stock daemon another port means editing its configuration. `service_port` moves its `bind`
instead. That alone would make Apache miss `<VirtualHost *:80>`, and vsftpd open data ports on loopback, so
`getsockname` is translated too, at one ptrace stop for each call. That cost has not been measured.

## What real sessions found

- An SMB2 file ID is two random values with shared zero padding. Their matches overlapped, and only the
  first was bound. I first suspected a truncated reply log, wrongly.
- PostgreSQL's alert sometimes took 31 s. Orphans stopped a vacant sandbox's init process with SIGCHLD, and
  nothing resumed it before `startup_timeout`.
- SCRAM cannot be replayed or replaced message by message. Inferring the exchange from reply suffixes would
  have let clients steer what screening skips, so `authentication_prefix` names its frames.

## The live service (b69a16e)

- An ignored signal wakes a traced task, and restarting `epoll_wait` restarted its timeout. Returning `EINTR`
  or an early timeout changes behaviour, and trapping every `epoll_wait` taxes every request. The supervisor
  now follows a task briefly after a fork or such a signal, and ends the call at its deadline. A call whose
  start it missed is extended once.
- Stopping gracefully after the agent's SIGKILL let the next agent start Redis before the old one had saved.
  A lock for each service orders them.
- A handled fault counts as a crash only if the process ends before `rt_sigreturn`.

## Failed fixes of the replica's environment up to 0.5.0

| Attempt | Result |
|---|---|
| After `PR_SET_KEEPCAPS`, `setgroups` always succeeds, for `setpriv` (085a9381) | A daemon that requires it to fail got no replica. |
| Track `CAP_SETGID`, and emulate version 3 of `capget` (de92839f) | A daemon with an older version dropped that capability. |
| Clear the capabilities at `setuid`, unless that `prctl` came first (9d66eb26) | Securebits keep them too. One flag for both bits then missed that `SECBIT_NO_SETUID_FIXUP` outlasts an `execve`. |
| Repeat a proof without any file that is not world-readable | The service's own private file hid an exploit. |
| Start the stack 96 KiB lower, so that an oversized `read` succeeds (5ab35d4c) | It exhausted a limit of 256 KiB. Adding the padding to the limit (5ed593d4) failed a service that reads it back. |
| Allow POSIX queues | One without a reader filled up and stalled the replica. |
| Discard a single task's send to a full queue | A service that `EAGAIN` bounds got a false alert. |
| Any readable descriptor shows a reader (14f0b380) | With an idle thread, 11 requests took 18 s, and a variant passed. |
| Remove messages until a task has received one | A periodic reader got a truncated sequence, and 2 to 7 of 20 benign requests were blocked. `QueueBacklog` now keeps them. |
| Allow three memory files (69a9e2f5) | A service with a fallback passed its probe and failed each later request, so variants passed. Undone. |
| Substitute files in scratch space for them (c40333cc) | 75 requests filled that space, and a sparse file of 1 GiB or a test of seals hid an exploit. Undone; [substitutes](substitutes.md#memory-files) has the solution. |
| Preload glibc's `malloc` in place of jemalloc | A correct service that fills `malloc(33)` up to `nallocx`, 48 bytes where glibc gives 40, got a false alert. Removed. |
