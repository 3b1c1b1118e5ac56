# Releasing held input

Held input was released from four places, each with its own pacing or none, and TCP packets were replayed as they had arrived. Of 45 scripts by model testers, 24 still showed a bug or could not run.

## TCP: store segments, or use flow control

The test: a loopback client on Linux 6.18 sends 100 bytes, the firewall drops its packets for 8 s, and forged acknowledgements from a raw socket play the gate. One run each.

| Nothing is stored, and the gate sends | Delay after the opening |
|---|---|
| Nothing | 5.4 s |
| Four duplicate acknowledgements at the opening | 5.3 s |
| A zero window after the first dropped segment, and a window update at the opening | 5.3 s |
| A zero window before the client sends, and a window update at the opening | 0.0 s |
| The same, but the client's window probes reach the socket | 5.5 s |

Once a segment is lost, only the client's timer sends it again. So flow control works only if every connection is told before its next byte, and all its acknowledgements are intercepted. The gate must close without any process,
and replies must keep flowing. A SYN has no flow control at all, and a client that has closed its socket gives up. **Storing was chosen**: a subscriber's request now arrives within 0.02 s of the opening, instead of 24 s.

| Part of the header | Option | Result |
|---|---|---|
| Acknowledgement number | That of the newest copy | By reading: it is up to a retransmission timeout old |
| | **The socket's, set by the loader just before the verdict** | Chosen. It also covers a segment that waits for screening. |
| Timestamp | That of the newest copy | By reading: the client's round-trip sample is then up to half of the closure |
| | Remove the option from the SYN | Not tried: the connection would lose PAWS for its life |
| | **Advance it, if the copies show a millisecond clock** | Chosen. The client's timeout was 0.2 s after a closure of 20 s, instead of 60 s. |

A client retransmits only its first segment, and times the others by their acknowledgements. So up to 15,000 bytes are merged into one packet. More would need a large atomic allocation in the kernel, whose failure drops the packet.

## Datagrams and SYNs

`DeliveryQueue` is the last stage, after screening, with one queue for each socket's cookie. Pacing before screening sees an empty socket.

A SYN counts against the backlog until its handshake ends. The window is not enlarged for a long round trip: beyond the backlog the listener uses SYN cookies, and an overflow then loses data silently.

These first choices were wrong, and a review by a model tester showed each:

- New input followed the queue only while held packets remained. A slow service then overflowed just afterwards. Following it for ever is wrong too, because the load may exceed what pacing admits, so the order ends if the queue doubles.
- SYNs were released strictly in order, and those of clients that had gone took 0.5 s each.
- Segments were merged before screening, which erased the boundaries of requests.

## Open

- A held broadcast or multicast waits for other programs too. The queue has one packet for all receivers, so a fix needs a second one. These options were only read, and none was built:

  | Second packet | Obstacle |
  |---|---|
  | The guard passes the original to the others, and injects its copy later | A raw socket also sends a broadcast to the network. Through the loopback interface it misses a group's members and a socket that is bound to an interface. The service's input would no longer survive a restart of the guard. |
  | `dup` in the firewall | It routes the copy anew, with the same change of interface. |
  | A clone at each interface's ingress | It keeps the interface. It needs a further program on every interface, and the socket hook must drop the held original at all foreign sockets. This is the one to try. |

- A connection that the service closes during a closure [cannot get its input](kernel-lost-input.md#why-no-fix-exists).

`KernelTransparency` sends one seeded workload to a bare and an attached service, over a link with delay and loss. Before this change it failed with a filter, and passed without one.
