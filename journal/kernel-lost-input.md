# Lost input on the kernel path

Three known issues lost writes. Each test below is in `tests/network_hooks/linux/lost_input_test.cpp` or `gate_test.cpp`.

## A connection that the service closes during a closure

Held input is not acknowledged, but the service may restart or close the connection as idle. A client that had sent and half-closed then read an
ordinary end of stream, which many take as a confirmation.

| Option | Result |
|---|---|
| Deliver it on a new connection | Not tried. The service's state for the session is gone, so `MULTI`, `SELECT` or a login would be missing, and it could commit wrong data. |
| Let it into the socket, unreadable | No hook does that, and a close would discard it all the same. |
| Reset all connections at the closure | It turns a possible loss for a few into a certain failure for all. |
| Freeze the service | It stops replies, and changes the service. |
| **Behave as TCP does with unread input** | Chosen. |

So the loss has no fix, and is now visible. The firewall's match records the end of each connection's waiting input. The output hook drops a bare FIN of a socket that is closed in both directions
and has not received up to there, and counts it. The input later meets a closed socket, which answers with a reset. No process is involved.
A FIN that carries a reply passes, because replies are never held. A client that sends and closes cannot be told by any means.

### Why no fix exists

The known issues said that the kernel had acknowledged such input. It has not: the queue precedes TCP, and `acknowledges_no_held_input_in_a_reply_or_after_a_restart` reads the client's
unacknowledged byte count after a reply, and again after the reset. That test passed without any change.

Take a connection from before a closure, with held input, and a service that closes it before the opening. For the service to read that input, one of these must happen:

1. It reads the input before its close, so during the closure. Requirement 3 of the attachment forbids that: the gate holds all input.
2. It does not close. Its timer or its operator decides that, so Tocsin would have to stop or change the service. Replies must keep flowing (requirement 5), and a crash cannot be prevented.
3. It reads the input on another connection. That one lacks the session's state, including the keys of TLS, so the bytes would mean something else.

What remains is to tell the client. A client that has closed its socket has no descriptor on which an error could arrive. Every other one gets a reset, because the input is unacknowledged and meets a closed socket.
Only an end of stream can precede that reset. A cgroup program can drop a packet but not clear its FIN, so withholding one that carries output would hold a reply. A half-close cannot be withheld either, because the
service may still read. In all these cases the client sees what it would if the network had delayed its input until the opening, which it must already tolerate.

An old entry would match a later connection, or wrapped sequence numbers, in 1 of 512 cases, and withhold an innocent FIN. Deleting it at delivery would cost each packet a hash look-up. It is deleted at a SYN, and checked once in 256 MiB.

## Held datagrams

The kernel empties every queue of a namespace when any base chain goes: the loader's at its end, or another program's at `nft flush ruleset`.

| Option | Result |
|---|---|
| The guards keep the table's socket open | It does not help against another program's chain, and one paused guard would keep a dead rule before all services. |
| Always copy, drop and inject | A restart of the guard would lose them, and each would lose its NAT state. |
| **Keep them queued, with a copy that is injected if the verdict fails** | Chosen. |

The kernel reports a verdict for a discarded packet to the queue's reader. The loader writes the number of its last request into the shared memory, so the guard
knows when a copy is no longer needed, and which ones were in flight when the loader ended. That number also replaced two `ioctl` calls for each batch. The loader injects only
UDP packets for one of the service's own selectors and a local unicast address.

The first version assumed that a new channel to the same loader queues every held datagram again, and dropped its copies. A closure usually ends with a restart of the agent, which opens such a channel,
so all discarded datagrams were lost in practice while the unit test passed. The guard now keeps each copy until the same bytes arrive again, and injects those that have not when the queue's socket is empty.

Datagrams that arrive while no loader runs could be copied into a ring by the socket hook. Rejected: their checksum is then incomplete or unverified, so an injection could deliver corrupt data.

The test for duplicates found another loss: a new guard could open the gate while the loader was still queueing the old packets again, and the rest then reached the socket at once, out of order and beyond its buffer.
The loader now answers only afterwards, and the guard paces every datagram that it reads after an opening.

Trying the package as an operator found four more:

- A detachment, and a gate that opened between two channels, accepted the whole queue at once and overflowed the socket. The loader now accepts one packet at a time and watches the socket's buffer. While it queues packets
  again, it has the firewall queue every datagram. Letting the guard pace a detachment was rejected, because the guard has usually dropped the service by then.
- The package's removal stopped the loader before it detached anything.
- At an upgrade the new agent closed an open gate while the loader was still starting, and so dropped 0.2 s of datagrams.
- A screened request that had waited for 5 s was answered up to 7 s after the opening. Packets were accepted by offset, so a retransmission preceded later originals, which TCP then discarded for their older timestamps.
  In the order of arrival it takes 0.1 s.

### Restarts of the loader

The copies did not cover datagrams that arrived while the loader restarted, or a restart of the guard in that time. Both have one cause: the tables and the queues end with their sockets.

| Option | Result |
|---|---|
| Tables without an owner | Not built: `nft flush ruleset` would remove them, and nothing would after a stop. |
| A process that only keeps the sockets | Not built: one more root process, with its own upgrade and end. |
| The observers keep them | Not built: a table belongs to a namespace, not to a service. |
| **systemd's descriptor store** | Chosen. It lasts through a crash and a restart, and ends at a stop. A loader that an agent has started has none. |

The successor cannot create new tables and delete the old ones, because that deletion empties the queues. It rewrites the chains of the inherited tables as it attaches each service. A chain's parent has a lower service ID,
so ascending order never leaves a service without its rule. A table's name and a queue's ID are now their socket's cookie, and the queue's number and last packet ID come from `/proc`, so nothing else is handed over.
The store is limited to 512 descriptors, because the successor inherits all of them before it can raise its limit of 1,024.

### Verdicts and order

- The socket hook dropped a datagram that had its verdict if the gate had closed since. The guard gives none behind a closed gate, so such a datagram is like one in the socket's buffer, and now passes.
  Queueing it again was rejected: it would keep its mark, and so skip screening under later filters.
- At an opening, new datagrams passed in the kernel while the guard paced the held ones. The guard now gives the kernel a count of datagrams to queue behind them, and clears it by compare-and-swap once it is idle.
  A flag would keep a service in the slow path for as long as its load exceeds the guard's speed, and so turn reordering into loss. The count is the queue's spare room, and a deadline covers a guard that dies.
  Held datagrams are therefore accepted, or given to screening, instead of repeated, and an injected one carries the verdict's mark.
- With twelve tests on three cores, screened datagrams then overflowed the service's socket in 2 of 192 runs. Their pacer saw the socket's buffer, but not the verdicts that a slow loader had yet to carry out. It now counts those.

## A unit that exits when idle

Its gate opens after its first build, and without input it exits before that is recorded. The loader started it each second, and the sixth start hit systemd's start limit, which closed the socket for good.
The loader now resets the count before it starts an inactive unit. That alone did not help a process that lives for about 6 ms: in 20 starts, the observer never reported one.

| Option | Result |
|---|---|
| Pause the process until its build is recorded | Not built: the observer does not know the mode, and observe mode may delay nothing. |
| Let handshakes in, so that it stays | Not built: it does nothing for UDP, and the service could close those connections as idle. |
| **Describe it from systemd, as for `Accept=yes`** | Chosen, after three runs without a report. Its replica then waits for a client too, and passes `service test`. |

Wrong guess: that runs during a recording need not count. A replica of such a program never becomes ready, so its recording outlasted the client.
Runs are counted by `INVOCATION_ID`, because the cgroup is also empty between the commands of one start.

## Requests before a blocked frame

The verdict now carries a shortened copy of the packet. Injecting a new segment was rejected, because connection tracking could refuse it. The reset also waits until the service has read those requests; it came after 20 ms before.

## Selectors

- The loader's scan raced with another program's `bind`. Adding a selector and checking afterwards still holds that program's packets in between. Having the bind hook write an entry for each foreign socket would let
  replicas evict live selectors. Now the loader writes a pending value, lists the sockets again, and replaces the value by compare-and-swap in a small program.
- Reading that code showed two more faults. A program that bound a wildcard did not release the selectors of single addresses, so its clients were held for as long as the service was down with a filter.
  And an older connection with a packet between the attachment and the first scan counted as outgoing for good, so it was neither gated nor captured.
- Reserving the addresses of socket units gave a deadlock: held input never activated the unit, and the gate waited for its start. Letting the input into the socket would hide it from screening. So the loader starts the unit.
