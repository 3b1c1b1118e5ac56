# tftpd-hpa with a port range serves no client

- **Found by:** A model tester at 501d1273. A regression of 8953586c: 0b26e6f7 serves the files, and version 0.4.0 does over IPv4.
- **Symptom:** Behind a transparent guard, Debian's `in.tftpd -R 5000:5100` completes 0 of 10 downloads over IPv4 and IPv6, and status has no warning. At 0b26e6f7 it completes 8,
  all but the first of each family. This breaks G17.
- **Cause:** The server checks the `IP_PKTINFO` address by binding a socket to it and comparing the result of `getsockname`. `PacketInfoTranslator::redirect_transfer_bind` in
  `src/supervisor/linux/packet_info_translator.cpp` binds 127.0.0.1 instead, and nothing hides that. The server then binds its transfer socket to the wildcard address.
  `ReplySocketBinder` moves that socket only if the kernel has chosen its port, so the default configuration works, and depends on that class.
- **Fix:** `PacketInfoTranslator::translate_transfer_name` answers `getsockname` with the requested address for the socket of the task's latest redirected bind.
- **Cost:** An earlier socket, or one of another task, still shows the loopback address.
- **Test:** `tests/system/test_transparent_sockets.py`.
