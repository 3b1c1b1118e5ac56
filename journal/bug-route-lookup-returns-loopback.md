# A transparent UDP service advertises 127.0.0.1 to remote clients

- **Found by:** A model tester at 501d1273. A regression of 18b9c174: version 0.4.0 and 0b26e6f7 answer correctly.
- **Symptom:** A service finds the address that faces its client with `connect` and `getsockname` on a new UDP socket, and puts it in a reply from its listener.
  With `client_address = "transparent"`, 5 of 5 replies name 127.0.0.1 instead of 10.0.1.1. This breaks G3. A lookup for another port of the client is correct.
- **Cause:** `read_destination` in `src/supervisor/linux/reply_socket_binder.cpp` counts `connect` as a use, so `bind_reply_socket` binds a socket that never sends.
  `PrivatePort::translate_socket_name` translates only the names of listeners.
  The same bind replaces a port that the service has read with `getsockname` and announced, so the client's datagrams to that port are lost.
- **Fix:** `ReplySocketBinder` follows only a service with UDP port 69. That reopens [the lost replies](bug-transparent-reply-port-loses-replies.md) on other ports.
- **Cost:** A service that also serves TFTP still has this fault.
- **Test:** `tests/system/test_transparent_sockets.py`.
