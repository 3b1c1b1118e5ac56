# The agent's CPU and memory

Real processes on a 32-core virtual machine that was also compiling at idle priority. CPU figures are
`perf record` samples of `tocsin drill --hosts 100`, three alternating runs of each build. The newer
build also has changes to the overlay, the transport and the worker, so the main thread's gains are
shared with those.

| CPU ms per host | 88e163d | After |
|---|---|---|
| Start-up: supervisor | 21.8, 23.3, 24.3 | 13.7, 13.8, 13.9 |
| Start-up: guard | 4.9, 5.1, 5.5 | 3.0, 3.1, 3.1 |
| Start-up: agent | 156, 160, 170 | 93, 98, 102 |
| Start-up: an agent without peers, from `schedstat` | 20.7, 24.1, 24.5 | 16.7, 17.4, 19.1 |
| Alert to saved filter: main thread | 2.91, 3.21, 3.21 | 1.63, 1.71, 1.77 |
| Alert to saved filter: store thread | 0.50, 0.56, 0.58 | 0.34, 0.36, 0.36 |

## Start-up

Roster verification, build hashing (2 ms) and opening the store (3 ms) were suspected and are small.
TLS handshakes and the worker were three quarters of the total. With 1,000 hosts on one machine, two
machine-wide kernel locks add to that: `namespace_sem` for each mount, and the task list lock, which
each worker's `pivot_root` holds for about 9 ms.

| Change | Gain |
|---|---|
| C++ libraries linked statically, the metrics exporter in its own executable, SHA-256 without OpenSSL's providers | About 2 to 4 ms in each of the agent, the guard and the worker; measured together |
| No syscall stops before the service's `execve` | The launcher's 62 `sigaction` calls each stopped it twice. Not measured apart from the row above. |

One shared C++ library would bring back the shared libstdc++, and Debian has no archives of fmt, spdlog
and toml++. So `*_implementation.cpp` compiles each from its headers. With assertions enabled, toml++
aborts on some malformed keys, and under UBSan it reaches `__builtin_unreachable` on some non-ASCII
letters. The configuration's property test found both, and that file corrects them.

## The alert path

The profile is flat. At 1,000 hosts the main thread used 2.1 ms: 0.33 in `send`, 0.28 in OpenSSL, 0.26 in
the allocator, 0.19 in `epoll` and about 0.2 for four events. Of the store thread's 0.41 ms, 0.21 was
`pwrite` and `fdatasync`. Work that only a host's first alert met now happens at start-up or not at all:
compiling four SQL statements, mapping a heap for the store thread (0.03 ms), and loading the time zone
for the first log line. The event log stays open. The target of 1 ms is missed.

Link-time optimisation was not adopted. The main thread used 1.61, 1.75 and 1.76 ms with it, which is no
gain. It removed 1.3 MiB of code from the four programs, and linking the agent took 28 s.

## Memory

One host with a 40,000-host roster and 10,000 filters. `heaptrack` showed what was live, and a walk over
the allocator's chunks showed what kept free pages resident.

| Change, in this order | MiB of PSS |
|---|---|
| First-seen times inside the filter records; a hash set of filter IDs in the guard's client | 0.7 |
| Accounts without history are dropped. One `fleet status` had left one for each host. | 7.4 |
| Filters go to the guard in a second pass, and their IDs are kept in a pool | 1.8 |
| A fixed `mmap` threshold | None at that point: the space went to the holes of the next row |
| Waiting guard requests are not moved to a new queue, which had left holes among them; a smaller index of known bugs | 2.7 |
| `-Os` for the commands and the configuration | 0.3 |
| Compact entries in the overlay's log | 1.0, computed from their size |
| Disabling fast bins; identical code folding | None; not kept |

A host alone on its machine still needs 38 MiB against a target of 32. About 14 MiB of that is mapped
from executables and libraries. Two ways to lower the figure were rejected. Unmapping code after
start-up frees no memory, since the pages stay cached, and the first alert would fault them in again.
Reading the roster (2.4 MiB) from disk on demand would let a failing disk stall the event loop.
