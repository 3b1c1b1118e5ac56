# A release overran the SYN queue

Found when `KernelTransparency` lost a whole connection in 3 of about 200 runs.

**Symptom.** At an opening, the listener sent up to 29 SYN cookies, in 9 of 16 runs. A client whose acknowledgement and first segment were both lost was then reset, after it had closed its socket.

**Cause.** The window took the whole backlog, but did not count the few handshakes from before it. The first SYN beyond the queue got a cookie, which leaves no socket, and so looked like a connection that had already ended.
Each one then released the next. The first guess, a stall beyond the handshake's timeout, was wrong: all SYNs left within 10 ms.

**Fix.** Handshakes take at most three quarters of the backlog. Counting the SYN queue was rejected, because that walks the kernel's table of connections at each poll.

**Tests.** `leaves_room_for_the_handshakes_from_before_the_closure`.

**Cost.** Where the round trip limits a release of connections, it takes a third longer. More than a quarter of a backlog in earlier handshakes still causes cookies.
