# The cost of the effect monitor

## Problem

`observe_call` runs on `sys_exit`, so at every system call of the machine. Attached nginx kept about 75% of its bare throughput, and 90% is required.
An [earlier attempt](effects.md#the-cost-of-the-tracepoint) had concluded that the tracepoint itself was the whole cost.

## Method

Real processes on an otherwise idle 32-core EPYC virtual machine with Linux 6.18. A first run had attached nothing by mistake, and its five equal variants took 22 to 54 µs of CPU time for each request.
So throughput cannot resolve a few percent there. The table has the share of nginx's `perf record -g` samples that lie in the tracepoint's path instead, and the fastest of 1,000 batches of `getppid`.
Each variant was a small program by itself, beside a bare nginx in a cgroup of level 3. They alternated, six times each. The times are the lowest of the six.

## Options

| Hook | Share of nginx's time, % | `getppid` in the service, ns | Elsewhere, ns |
|---|--:|--:|--:|
| None | 0 | 184 | 184 |
| `sys_exit`, as it was | 8.1 to 10.0 | 474 | 322 |
| `sys_exit`, an empty program | 2.3 to 3.9 | 284 | 284 |
| **`sys_exit`, with a cache of the services' cgroups** | 4.1 to 5.2 | 293 | 345 |
| `syscalls/sys_exit_openat`, through a perf event | 3.7 to 4.2 | 249 | 249 |
| `kmem_cache_free`, an empty program | 0.7 to 1.0 | 184 | 184 |

**The earlier conclusion was wrong.** It had timed a process outside any service. Inside one, over half of the cost was the hash look-up for each ancestor cgroup.
Now an array holds the IDs of cgroups that were found in a service, and the look-up follows only at a watched call. The array needs no invalidation, because it only decides whether to look further.
It holds nothing about other cgroups. Their processes paid for one more helper call, which a later commit removed; that was not measured. The program that holds modules has the same test.

The others:

- **A tracepoint for each call** gains half a point more, because every task still takes the slow path. It needs 20 perf events, and on Linux 7.3 closing each link took 96 to 191 ms.
  That is about 3 s for each loader that ends or is replaced. It also needs tracefs.
- **`kmem_cache_free`** sees the release of a call's path, and leaves other system calls alone. It is the only option that would remove the cost for the rest of the machine, and it was not built.
  Mappings and connections need other hooks, the cgroup test would run for each freed packet, and a kernel that keeps a path on its stack would silently end the detection.
  It would also read user memory from inside the allocator, which is not to be tried on a shared machine.
- **Kprobes:** the development machine's kernel has none.
- **`fsnotify` and the timestamp tracepoints** are not in Linux 6.1.
- **fanotify** reports for a whole mount, without a test for the cgroup. It shows neither a failed call nor the path as it was spelled.
- **perf's mmap records and `cgroup/connect4`** cover mappings and connections, but the tracepoint would stay for writes.

## Result

`python3 -m benchmarks.data_path --no-alert --seconds 2 --rounds 2`, one workload at a time, alternating 4201e390 and 598fe8ea. Each figure is the percentage of the bare requests for each second of CPU time.

| | Before | After |
|---|---|---|
| nginx | 74, 77, 75 | 78, 80, 86 |
| Redis | 87, 90, 70 | 78, 72, 83 |
| The tracepoint's share of nginx's samples, % | 8.4, 8.2, 6.3 | 4.0, 3.7, 4.1 |
| The share of the other kernel programs and nftables, % | 4.8, 4.7, 4.1 | 4.7, 4.8, 5.0 |

nginx gains about four points, and **still misses 90%**. Redis shows no gain: its bare rate varied from 54,000 to 81,000 requests/s, and two of its three pairs are worse.
The two shares explain 9 of nginx's 20 missing points. The rest is not traced, so removing the tracepoint altogether is unlikely to suffice, although one earlier run without it reached 91%.
