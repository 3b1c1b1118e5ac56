# A transparent UDP service's replies from another port are lost

- **Found by:** A model tester at 0b26e6f7. For a bound socket it is a regression: version 0.4.0 delivers 5 of 5 replies. It loses those of an unbound socket too.
- **Symptom:** A service on a port other than 69 answers from a new socket, which it binds to the request's `IP_PKTINFO` address or leaves unbound (`--unbound`).
  With `client_address = "transparent"`, 0 of 5 requests get a reply, and status has no warning. With `allow`, all do. This breaks G17.
- **Cause:** `PacketInfoTranslator::translate_input` in `src/supervisor/linux/packet_info_translator.cpp` shows the public address, but nothing moved a bind to port 0.
  No routing rule matches a socket without a loopback address, so the reply leaves the host for the port of the guard's flow, where the client has no socket.
- **Attempt:** `ReplySocketBinder` follows a task from its creation of a UDP socket to that socket's first destination. If `sock_diag` shows a transparent socket there, that is a flow of the guard,
  and the service's socket is bound to the loopback address. The destination decides, because the same bind also serves sockets for other peers, such as dnsmasq's for `server=ADDRESS@SOURCE`.
- **Cost:** The task stops at each syscall in between, at most 100 times. dnsmasq, which opens a socket for each forwarded query, answered 300 to 1,110 sequential queries a second
  instead of 650 to 1,490 (five runs of two seconds each, on a loaded machine; the median ratio was 0.41).
  Replies are still lost from a socket that has a port or interface of the service's choice, that another thread or process uses first, or that is first used later than that. So are all before Linux 5.10.
  A socket that has answered a client cannot reach other peers.
- **Fix:** **Open.** That attempt [lost forwarded records](bug-reply-socket-loses-forwarded-record.md) and [falsified route lookups](bug-route-lookup-returns-loopback.md), so it now applies only to a service with UDP port 69.
- **Test:** `tests/known_bugs/scenarios/transparent_reply_port_loses_replies.py`, and `tests/system/test_transparent_sockets.py` for port 69.
