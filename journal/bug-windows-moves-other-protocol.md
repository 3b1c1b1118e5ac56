# On Windows, guarding a TCP port moved the UDP socket of that number

- **Found by** independent model testers at a488f1a (`udp-bind-moved-with-tcp`).
- **Symptom.** All datagrams to the unguarded port were lost.
- **Cause.** The hook on `bind` compared only the port.
- **Fix.** The thread first asks for its socket's type. A live service's socket of the other protocol stays; a
  replica's is moved, but does not count as the listener.
- **Cost.** A second breakpoint for each bind of the port. Tested under Wine only.
- **Test.** `tests/windows/test_ports.py`.
