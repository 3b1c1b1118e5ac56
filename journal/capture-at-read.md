# Keeping an exploit in the capture

## Problem

Beside 1,000 busy connections an exploit gave no alert. It waited in its socket while the service answered the others, and each of their requests took up to three of the head ring's 2,048 records.
With N busy connections about N requests are unread at any time, so no fixed ring that is written on arrival suffices.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Larger rings | 10,000 connections need over 30,000 records, about 20 MiB for each service. The detector would also search 10,000 unanswered sessions. |
| Move an unanswered record aside before it is overwritten | Under this load every record is unanswered then. |
| Keep the latest request in socket storage | One more copy for every packet, and a size limit of 1 to 3 KiB. |
| Read the packet at `skb_copy_datagram_iovec` | Paged data needs the kernel's private memory layout. |
| `sock_recv_length` | Only from Linux 6.3. |
| **Copy the service's buffer at the read, if the first record is about to be lost** | Chosen. It needs no memory, has no size limit below 1 MiB for each call, and makes the exploit the newest record at the fault. |

`tcp_rcv_space_adjust` runs inside the call and has the socket, but not the offset in the buffer. The call's exit has the buffer, but no typed pointer to the socket. So the first marks the thread, and the second copies.
The second is a tail call of the effect monitor's program, because another program on `sys_exit` would slow every system call of the machine.

Reading a ring's cursor at each read would move its cache line between CPUs once more. A counter that changes after each eighth of a ring is in a line that is otherwise only read.
A threshold of 2 with quarters was rejected by reading: the records and bytes of two rings can cross a boundary together.

## Result

Real processes on four cores of a loaded machine, a toy line server, and a fresh host for each trigger. Half of the triggers came on a new connection, and half after 30 KB on an old one.

| Busy connections | Before | After |
|---|---|---|
| 2,000 | 0 of 6 alerts, as the tester measured | 3 of 3 |
| 10,000 | Not run | 20 of 20, 25 to 72 ms after the crash was logged |

Still lost: input that a service reads and then queues for a worker while half a ring passes, and late input that it reads through io_uring.

## Cost

One `perf record` of an attached Redis under `SET`, on a loaded machine. One or two other loaders ran their own copies of the tracepoints' programs, so the shared rows are upper bounds. Throughput could not be compared there.

| Share of Redis's samples, % | 50 connections | 5,000 connections |
|---|--:|--:|
| `check_read` and its look-up of socket storage | 1.1 | 3.6 |
| The dispatch of its tracepoint, for all loaders | 1.3 | 0.7 |
| `capture_read` and its copies | Below 0.1 | About 2.5 |

So the fix costs a busy service 1 to 2%, and about 6% while every request is captured twice. A part of the look-up is a cache miss that the reply's hook would otherwise have had.
Attaching the tracepoint only under overload would remove the first cost, but lose the first exploit of a burst.

The same profile shows no cheap gain in the effect monitor. Its dispatch, which is the kernel's, was the largest row, and the two cgroup helpers and the hash look-up mostly ran for the other loaders.

The first version also copied a fast upload twice, because its own backlog made it late: a service that only discards 2 GiB took 667 and 968 ms of CPU time instead of 486 and 444.
A read with over 512 KiB of unread input behind it is now not captured again. Three later pairs took 282, 330 and 282 ms against 273, 319 and 281.
