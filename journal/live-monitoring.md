# Monitoring the live service

## Problem

The agent needs a fault in any thread or child at once, also when the service handles `SIGSEGV`
itself, and needs exec arguments. Normal traffic should not pay for either.

## Options

| Option | Result |
|---|---|
| Exit status of the child | Misses forked workers, and waits for Redis's crash report. Not built. |
| A preloaded library | Misses static executables and changes the service. Not built. |
| eBPF or the audit subsystem | Needs privileges. Not built. |
| ptrace, with seccomp stops at five syscalls | Chosen. |

Real processes on a loaded 32-core virtual machine, connecting directly to the private port; three
alternating runs, medians of 2,000 checked requests:

| Workload | Bare | Supervised |
|---|---|---|
| epoll, new connection per request, us | 87, 104, 81 | 88, 93, 82 |
| Thread per connection, us | 232, 235, 232 | 311, 323, 329 |
| Process per connection, us | 474, 572, 470 | 663, 648, 615 |
| `redis-benchmark` SET, thousands per second | 52.5, 46.2, 47.4 | 52.3, 51.7, 49.6 |

Requests are unaffected. A new thread costs about 90 us and a new process 80 to 190 us; under a load
average of 70 the worst runs showed 350 and 410 us. From `abort` to the next reply takes 20 to 38 ms.
The supervisor and its init process use 1.7 MiB PSS.

## Finding a replica's files

Listing linked libraries misses `dlopen`, wrappers, interpreters' modules and log directories, and
sharing all of `/usr` and `/etc` is not minimal. The supervisor instead observes every syscall until
the service first accepts input. With that, Redis, nginx and a Python script behind a shell wrapper
start as replicas without any setting.

Observing each restart too was wasteful in an outbreak, when many hosts restart at once. Reusing the
recording while no file has changed, together with one call fewer per stop, took a test with one
start, one restart and two replicas from 1,242 `ptrace` calls to 464.

## What failed

- glibc loads `libgcc_s` on the first `pthread_exit` or `backtrace`, before or after the service is
  ready, so the build identity depended on timing. Libraries that glibc loads for itself no longer count.
- A syscall that began before readiness and ended after it was taken for a configuration reload, and
  repeated the ready event. A reload now needs a `SIGHUP` and changed content.

## A build change without the agent

A service that restarted into another build while its agent was paused was served with the old build's
filters until the lease ended, and for longer under `gate open` or on an exempt network. A filter could
then block a request that the new build handles safely (P6), and a rollback was served without its filter.

| Option | Judgement |
|---|---|
| The supervisor holds a new build until the agent acknowledges it | The guard still judges with the old filters, and a reload cannot be held. |
| The guard asks the agent before each block | It costs a round trip, and does nothing for a rollback. |
| The supervisor closes a pipe or socket that the guard watches | The guard can read client input first in the same `epoll_wait` batch. |
| A flag in a sealed `memfd`, read with the lease (chosen) | One load for each read, with no ordering problem. The agent's channel to the guard had to learn to carry descriptors. |

## Restarting in the same namespaces

In a hostile 1,000-host drill on one machine about 450 services crash together, and each took 1.7 s
(median) to restart. A restart uses only 4 ms of CPU, so reusing the namespaces was first rejected as a
gain of under 2 ms. That was the wrong measure. Kernel stacks showed nearly every supervisor asleep on
`namespace_sem`: a launch makes about 30 mount operations, and on a busy machine each hand-over of that
lock waits for the next holder to be scheduled. Replicas need the same lock.

The init process now stays after a crash. It kills what is left of the service and forks again.

| Real processes, 32 cores | New namespaces | Same namespaces |
|---|---|---|
| One restart: supervisor CPU, three runs of 60 | 3.8 to 4.1 ms | 2.3 to 2.7 ms |
| 400 crashes at once beside 160 busy loops: median, maximum; one run | 2,735, 3,302 ms | 105, 575 ms |
| The drill: median, maximum; one run each, with other changes between them | 1,709, 2,472 ms | 291, 1,555 ms |

The service lacks the capabilities to change its mounts or to trace the init process. It can lower that
process's resource limits, which its successor inherits. A launch that fails, and `tocsin service
restart`, get new namespaces.

## The start of an interrupted call

An ignored signal wakes a traced task, and `epoll_wait` then loses its remaining time. Unless the task had just forked,
the supervisor did not know when the call began. A seccomp stop at each timed call would slow every event loop, and
blocking the signal would show in the service's mask. Neither was built. The supervisor samples context switch counts
instead, only for processes whose CPU time has changed. An idle interval of 200 ms made `epoll_wait(1000)` take 1,190 ms,
so it is 100 ms, and 50 ms within 2 s of any activity.

One case can end early: the task wakes, repeats the identical call, and is signalled before it sleeps again.
