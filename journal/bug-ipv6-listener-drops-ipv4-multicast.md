# An adopted dual-stack service gets no IPv4 multicast

- **Found by:** A model tester at 0b26e6f7. It is a regression: after an adoption by version 0.4.0, 3 of 3 requests are answered.
- **Symptom:** A UDP service has a socket of each family, and has joined an IPv4 group. After `service adopt --apply`, 0 of 3 requests to that group get a reply, in observe mode (G3, G29).
  Unicast still works, and so does multicast without the IPv6 socket.
- **Cause:** Adoption now listens at `[::]`. `IP_MULTICAST_ALL` is off by default on an IPv6 socket, and `set_listener_options` in `src/platform/linux/network/inet_socket.cpp` did not set it.
- **Fix:** Each wildcard UDP listener sets `IP_MULTICAST_ALL`, so one at `[::]` receives the same IPv4 groups as one at 0.0.0.0.
- **Test:** `tests/system/test_transparent_sockets.py`.
