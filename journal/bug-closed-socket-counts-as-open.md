# A socket that closed during the loader's scan counted as open

- **Found by:** CI, in `KernelOwnership.holds_no_broadcast_of_a_successor`. It failed 4 of 40 runs on idle cores.
- **Symptom:** A stopped service's closed gate held the broadcasts of the program that had taken its port.
- **Cause:** The scan listed the socket, the hook subtracted it at its close, and the scan then raised the count to 1 again. A dump of the selector showed that count without such a socket.
- **Fix:** A scan sets the count only for an address with a socket that no earlier scan has seen. It then lists the sockets again, and subtracts those that have closed.
- **Wrong guess:** That the second listing suffices. 3 of 200 runs still failed, probably with a broadcast between the update and its correction. With both parts 0 of 300 fail.
- **Not chosen:** Holding a duplicate of each socket during the update, which can fail the successor's `bind`.
- **Test:** the one above, unchanged.
