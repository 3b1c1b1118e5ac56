# A socket that acknowledges a record and then forwards it loses the record

- **Found by:** A model tester at 501d1273. A regression of 18b9c174.
- **Symptom:** A transparent UDP service opens a socket, acknowledges a client's record from it, and then forwards the record from it to a collector.
  The acknowledgement now arrives and the record is silently lost. At 0b26e6f7 the record arrived and the acknowledgement did not.
- **Cause:** `bind_reply_socket` moves the socket to loopback.
- **Fix:** `ReplySocketBinder` follows only a service with UDP port 69. That reopens [the lost replies](bug-transparent-reply-port-loses-replies.md) on other ports.
- **Cost:** A service that also serves TFTP still has this fault.
- **Test:** `tests/system/test_transparent_sockets.py`.
