# Observing a service that was never traced

## Problem

The supervisor learns a service's command, files and ports by tracing its start. An attached service may have started
months ago, and must not be stopped or traced before an alert. The agent has no privileges, and must gain none.

## Following the cgroup

systemd gives a unit a new cgroup at each restart. The prototype compared the new cgroup's path, which a loader in a
cgroup namespace does not know, and had one set of programs for each service. Now each path component is a node, keyed
by its parent's node and its name. One `cgroup_mkdir` program follows all services, also when a slice is created again or
the cgroup does not exist yet.

Each service has its own ring in an array of maps. Updating such an array waits for an RCU grace period, so each observer
installs its own ring, and the loader does not wait 1,000 times in a row.

## Finding the files

| Option | Result |
|---|---|
| A traced start that sees the host through a copy-on-write overlay | Would reuse the supervisor's recorder whole. Not built: Redis would load the live dump, and a start would see live locks and PID files. |
| Add each file to one running sandbox when it is looked up | One start only. Not built: it needs a second implementation of the replica's root. |
| Start ordinary replicas, and add what each one lacked | **Chosen.** The last start is the replica that workers will run. |

A start opens only what a listing or a `stat` has shown it, so such files are offered to the next start, and kept only if
it opens them. Otherwise every script beside a Python program would be part of its build.

`ld.so --list` finds the libraries of a listed program, and both its arguments can make it run code. That was harmless
under a supervisor with the service's own confinement, but not in a child of a root process. It now runs under a seccomp
filter that lets it only read.

## Wrong guesses

- **The failure log would do for the probe.** It makes a connection to `/dev/log` seem to succeed, and dnsmasq then never
  became ready: 16 s with a timeout of 8 s. The probe now only watches, and takes 0.3 s.
- **`/proc/PID/exe` names the program.** Debian's `redis-server` is a symlink to `redis-check-rdb`, which acts on its
  name. `AT_EXECFN` lies beyond the environment, where no title reaches.
- **A title can be split at spaces.** That broke nginx's `-g 'daemon on; master_process on;'`, and took sshd's
  `[listener]` for an argument. The original length and the remaining pointers of `argv` give the exact words.
- **Every listening port is a listener.** A port that a session opens would make each replica wait for it, so any
  client could end verification. A replica's own start now decides.
- **Any difference needs a new recording before the report.** The first restart reveals the exact environment and
  `argv[0]`, which delayed Redis's report by 650 ms. It now takes 25 ms, and the recording runs behind it.

`pidfd_getfd` would find the listeners without `/proc/PID/net`. It was rejected because a duplicate keeps a closed socket
in the service's epoll set for a moment.

## Measurements

Real processes on four cores of a virtual machine whose load average was 50 to 90, so the times are upper bounds. One run each.

| | |
|---|---|
| Toy builds whose replica starts, and whose build ID survives a restart | 94 of 94; the 15 with TLS got no request |
| From the observer's start to its first report, for those | Median 186 ms; 68 ms to 2.1 s (JVM and Node) |
| From a restart to its report, with the service's own start | Median 8 ms, maximum 200 ms |
| From an abort to the agent's handler, 100 crashes | Median 0.25 ms, maximum 1.2 ms |
| An idle observer | 0.055% of a core; 1.4 MB of private memory, 3.0 MB PSS |

With no replica settings, replicas of Debian's Redis, nginx, memcached, dnsmasq and Mosquitto answered a
request. Those of Apache and Samba started. vsftpd's lacks a directory that only sessions use, and sshd's lacks its private host keys.

The idle cost is the periodic scan for UDP ports and late libraries, which no tracepoint reports. Ten services exceed the
target of 0.2%. A periodic scan need not read the TCP table, which a tracepoint covers; that was not tried.
