# The structure of the kernel data path

## Problem

Version 0.5.0 started each service under a wrapper and put a proxy before it, so it had to imitate systemd and the socket
layer. `service adopt` restarted the unit, and generated a drop-in file with up to twelve settings that followed from the
unit's own. Attaching needs root for the kernel programs, but the agent parses peers' input and must not have it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the kernel path runs | In the confined guard, behind its existing protocol | A second implementation in the agent: it would parse client input beside the key, and repeat the screening policy |
| How the agent sees a live service | Three interfaces: observer, controller and installer of execution filters | One monitor: on the kernel path these are the observer's channel, systemd or the launcher, and the observer again |
| Who may attach what | `--grant USER=FILE` names the agent's root-owned configuration | A separate list of users and cgroups: a hand-written `unit` table would fail until a second file was edited, and an undo would have two files to keep consistent |
| The restart policy | The loader writes it below `/run` while the mode is `enforce` | A drop-in file from `adopt`: it would be wrong after an edit of `mode` or a directive, and absent for a hand-written table |
| Its content | `RestartForceExitStatus=` with the fatal signals. The agent resets the start count after each recovery from a crash. | `Restart=on-failure`: it weakens `Restart=always`, and retries a bad configuration for ever. |
| Where sd-bus is linked | In the loader and the observer. `adopt` asks the loader, which also probes the kernel. | In `tocsin`: every agent would load libsystemd and its libraries |
| When a unit is detached | When its table is removed | When the agent exits: the gate would fail open |
| When a `command` is detached | When its cgroup has neither a process nor the agent's lock | A request from the agent: a killed agent sends none |
| Who restarts a `command` | Its init process, which is outside the observed cgroup and never traces | The supervisor without ptrace: all of its state follows from ptrace events |

These were decided by reading; only the chosen column was built.

## Wrong guesses

- `LockPersonality=yes` in the loader's unit looked harmless. Observers inherit it, and their probe of a replica's start then
  found no files: the replicas of Redis, nginx, Samba and dnsmasq all failed. Removing it and `RestrictSUIDSGID=` together
  fixed that; the two were not tested apart.
- A table with only `name` and `unit` was expected to give working replicas. That held for Redis and memcached. A Samba session
  needs `/etc/pam.d`, which no start reads, so `adopt` still lists such files. It goes once replicas find files on demand.
- A loader that root's command had started ran for as long as anything was attached. It had no grants, so it would have kept
  the packaged loader and agent out for good. It now exits when it has no client.
- The first policy also set `RestartSec=50ms` and removed the start limit. Both apply to every restart, so a unit with
  `Restart=on-failure` and `RestartSec=30` whose start failed was retried 18 times in 5 s, without end. It was also written for
  `Type=oneshot` units, which systemd then refuses to load.
- The agent recognised an isolated service on its sockets by its tracer. A service on the kernel path has none, so the name of
  its cgroup now counts too. Its cgroup mount is read-only, or it could leave the cgroup in which it is observed.

## 1,000 hosts

Real processes on one idle 32-core AMD EPYC, `tocsin drill --hosts 1000 --json`, three alternating runs each. Every run passed,
with 999 of 999 honest hosts protected, no closure, and none of 9,098 benign requests blocked. The commits differ in more than
the data path.

| | 0.5.0 (92bf76b4), proxy | 8a670f8d, kernel |
|---|---|---|
| Last host, ms | 323, 323, 301 | 355, 343, 368 |
| Its `save` stage, ms | 1, 1, 1 | 67, 74, 146 |
| Until all hosts are ready, s | 18, 13, 15 | 54, 54, 54 |
| The whole drill, s | 52, 45, 45 | 129, 127, 130 |
| Peak tasks on the machine | 30,172 to 30,600 | 31,436 to 31,558 |
| Peak memory, GiB | 15.2 to 15.9 | 17.6 |

The kernel path is 10% slower to the last host. The `save` stage ends when the filter is enforced, so it probably includes
the observer's first seizure of the service; that was not profiled. Neither were the start and the shutdown, in which one loader
attaches and detaches the services one after another.

The aim was 22 tasks for each host, and 31 is within 4% of the default `pid_max`. At the peak of a drill of 150 hosts, each had
12 tasks in screeners, 7 in the toy and its replicas, 6 in workers, 2 in the agent, 2 in the launcher, and 1 each in the guard and the observer.
The launcher's outer process could exit after it has created the init process.
