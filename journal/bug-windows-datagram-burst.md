# On Windows, a burst of held datagrams overflowed the service's socket

- **Found by:** the model that wrote the port, by reading.
- **Symptom:** At an opening the guard sent all held datagrams at once, and the service's socket dropped most of them uncounted.
- **Cause:** The guard paces by `sock_diag`, and Windows has no such view of another process's socket.
- **Fix:** The monitor can duplicate the service's socket, and ask AFD whether it is empty. It and the guard share two counters for each private port (`ReceiveQueueTable`): the bytes released, and
  that count before the sockets were last seen empty. Their difference stands in for the used buffer, so the pacing code is that of Linux.
- **Wrong guess:** That AFD's poll suffices. With it alone 988 of 1,000 datagrams arrived on a busy machine, probably because Wine hides a socket's data while a receive is completing. The monitor also asks `FIONREAD`.
- **Not chosen:**
  - Raising `SO_RCVBUF` at `bind`. The service can lower it again, and an overloaded one would serve megabytes of stale datagrams.
  - Replaying the original gaps between datagrams. A flow that keeps sending never catches up, and any speed-up overflows a service that is over half busy.
  - A duplicate of the socket in the guard, or a blocking poll in the monitor. Either keeps the port bound after the service has closed it.
- **Cost:** One thread for each UDP service, which wakes every 25 ms, and every millisecond during a release. The guard can now write the shared flag on Windows, where it affects only its own gate.
- **Limits:** It assumes Windows' default buffer of 64 KiB. It has run only under Wine, and no test covers an adopted service.
- **Test:** `test_slow_service_gets_every_held_datagram`.
