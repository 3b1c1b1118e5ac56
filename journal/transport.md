# Peer transport

All figures are real sockets on loopback in one process (`transport_benchmark`: 276 links, 2,760
messages of 1 KiB), on a 32-core virtual machine that was also compiling. Linux 7.3.

## Memory and system calls per link

A host has about 48 links, most of them idle, within a budget of 32 MiB for all its processes.

| Option | Result |
|---|---|
| `asio::ssl::stream` | Not built. It allocates two 17 KiB buffers and a BIO pair with two more for each stream. |
| OpenSSL's socket BIO | Not built. It writes with `write`, which raises SIGPIPE, and makes one system call per record. |
| A BIO over the caller's buffers, readiness waits, one shared receive buffer (chosen) | 17.6 KB of heap and 0.73 ms of handshake per link end. A message costs one `sendto`, one `recvfrom` and one `epoll_ctl`; median delivery 25 us. |

The `epoll_ctl` is how Asio re-arms a readiness wait. A pending read would replace it by a second,
failing `recvfrom` and would need a buffer for each link.

## Packet loss

An alert is often one segment, so no duplicate acknowledgement reveals its loss. With 5% of packets
dropped at random (the command is in `docs/transport.md`; the variants ran concurrently):

| Socket options | p99 delivery, ms | Maximum, ms |
|---|---|---|
| None | 212, 212, 212 | 3,749, 1,620, 2,522 |
| `TCP_THIN_LINEAR_TIMEOUTS` alone | 212, 214, 213 | 1,139, 1,440, 2,264 |
| Also `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` of 20 ms, `TCP_RTO_MAX_MS` of 1 s (chosen) | 31, 31, 36 | 1,018, 953, 1,038 |

The remaining maximum of 1 s is unexplained. The guess, not checked, is that links which lost a SYN
start with a large timeout; the benchmark sends immediately after connecting. Debian 12's kernel has
only the first option, so expect the middle row there unless routes set `rto_min`.

## Which link two hosts keep

The first plan was "the lower key's dial wins, and otherwise the newer connection replaces the older".
Three cases broke it on paper:

- The loser of simultaneous dials can arrive after the winner is established, and then looks like a
  newer connection. Hello now has a sequence number, which orders them.
- If the lower key refuses an inbound link because its own dial is pending, a peer that has moved can
  never connect while that dial hangs. A dial now wins only after it has authenticated the peer.
- Two clones replace each other for ever. Probing the old link on every replacement would detect them,
  but would delay every restart after a power loss by the probe timeout. The probe therefore runs only
  if the address differs, or if a process that was already replaced comes back.

Refusing inbound links at the limit would let hostile keys occupy every slot, and evicting the oldest
would let them remove the links that predate the outbreak. Evicting the median keeps the older half.

## Frame deadline

The first rule gave a frame 10 s plus 1 s for each 16 KiB. The overlay also closes a silent link after
10 s, so in one of six runs of the system test a trickled frame produced no error message. The rule is
now 5 s plus 1 s for each KiB, which is also more tolerant of a congested WAN link. Counting
ciphertext was a mistake that failed 12 of 12 runs: 50 one-byte records a second are 1,150 bytes.

## Handshakes

A heal of 183 hosts costs about 5,700 handshakes, which was most of the time to reopen on one machine.

| Change | Gain |
|---|---|
| A library context with only the nine algorithms that links need | Certificate decoding falls from 18% to 3% of the benchmark's instructions (callgrind), 16% in all. I had expected half: the rest is mostly the curve arithmetic. |
| Pre-shared keys for reconnections | 0.32 to 0.39 ms per link end instead of 0.67 to 0.69 ms (busy machine). The last gate of the 1,000-host partition drill opened after 672 ms instead of 882 ms (one run each, which also differ by the next section). |

Session tickets were not used, because a ticket contains the peer's certificate, which would be decoded
again. A key derived from the two roster keys would also speed up first contacts, but is a protocol of
our own.

## Acknowledgements

An idle ping cost four packets: Linux acknowledged it before the agent could answer. Calling
`TCP_QUICKACK` on and off after each input that needs no reply keeps the socket in its delayed mode. Idle
segments of 1,000 real agents fell from 23,700 to 17,600 per second. By the packet sizes, that takes a
700-host site from 1.0 to 0.8 Mbit/s.

Linear timeouts are now used only where the 20 ms minimum is unavailable. Together they sent seven
copies of a lost segment in 170 ms ([overlay-lease.md](overlay-lease.md)).

The `epoll_ctl` for each message is 1 to 2% of an agent's CPU during a heal, so it stays.
