# Released clients overflowed a deferring or shared listener

Found by an independent model tester.

**Symptom.** After a hold, clients of a service with `TCP_DEFER_ACCEPT` or `SO_REUSEPORT` waited for retransmissions.

**Cause.** A deferred connection enters the accept queue with its first data, so the queue looked empty. With several listeners, the guard saw the room of one and connected to all.

**Fix.** Delayed first input waits for room if the kernel still defers its connection. A connection whose SYN was dropped is made again after 10 ms, from another port.

**Cost.** One more sock_diag query for a connection whose first input comes later than 1 ms.

**Tests.** `ListenerOptionsTest`, `connects_to_another_listener_when_one_queue_is_full`.
