# Held datagrams and service resets

## Held datagrams

They were released in one burst, and the kernel dropped, uncounted, what overflowed the service's receive
buffer. The measurement also showed a second loss: the guard read no reply during the burst, so replies
overflowed the flow's own socket.

Two options were rejected by reasoning. A fixed rate is too fast for one service and never drains the backlog
of another, and not every service sends replies to pace by. The guard instead reads the buffer's usage with
sock_diag before each batch. That adds one netlink protocol to its seccomp policy, with which a compromised
guard could list the host's sockets. Waiting datagrams stay in the inspector, not in a queue behind it, so
the gate and new filters still apply to them.

2,000 held datagrams of 16 bytes went to an echo service with a 208 KiB buffer. Real processes, old and new
guard alternating, three runs each, on a 32-core machine with a load average of about 330.

| Flows | Time per request | Received before | Replies relayed before | Both, after | Release time after |
|---|---|---|---|---|---|
| 1 | 20 us | 384 to 543 | 384 to 485 | 2,000 | 91 to 104 ms |
| 1 | 0 | 673 to 1,280 | 419 to 433 | 2,000 | 21 to 40 ms |
| 500 | 20 us | 556 to 704 | 556 to 704 | 2,000 | 68 to 88 ms |

A flow that holds nothing is not paced and makes no query, so live traffic can overflow a slow service as
it would without the guard. While it keeps the buffer over half full, held datagrams wait until `hold_timeout`.

## Service resets

A reset reached the client as an ordinary close, so a truncated reply looked complete. Resetting at once
would discard the guard's send queue, so the guard polls `SIOCOUTQ` until the client has acknowledged it.

The kernel reports a reset once, to whichever of `recv`, `send` and `splice` comes first, and later reads
return end-of-stream. All three now record it. A reset after the service's end-of-stream is `EPIPE`, not
`ECONNRESET`; that reply is complete, and the client still gets an ordinary close.

The drill's and the tests' clients needed no change. A service that crashes with no unread input is closed
by the kernel without a reset, with or without the guard.

## Failed fixes up to 0.5.0

| Attempt | Result |
|---|---|
| Release all held connections at once | After a hold of 5 s, 70 to 145 of 500 clients were answered within 25 s. |
| Release them by the room in the accept queue | `TCP_DEFER_ACCEPT` made that queue look empty, and with `SO_REUSEPORT` the guard saw only one. A single release queue also let one full socket stop another address. |
| Retry a closed, unused connection twice | 5 connections ran 15 jobs. |
| Move it to each next run instead (e05255f) | One empty connection caused 145 crashes in 12 s. |
| End with FIN by default | After a close, about 485 records were acknowledged and discarded, against 1 directly. |
| Also reset the sender of a proven exploit | On Windows that discards the replies to its earlier requests. Undone. |
| A random source port for each UDP flow | 8 to 20 of 300 late replies reached another client. A pool of ports left a window, and refusing clients at its exhaustion would stop a DNS server within minutes. |
| Send the TLS ticket after the handshake | Clients that send and close reset their connection, and 0 of 20 held records were stored. |
| Finish the client's handshake before asking the service for its protocol | nginx refused the guard's choice of `grpc-exp`. The first fix still guessed during an attack, with the same result. |
| Complete the service's handshake first | Resetting an unused one ended an OpenSSL server with SIGPIPE, and a stalled client occupied a serial service for 60 s. |
| Close that connection after 1 s | A slow client lost the service's first message. The guard now withholds its Finished message. |
