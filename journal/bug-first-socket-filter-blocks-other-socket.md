# The first socket's input filter blocked harmless input to another socket

- **Found by** a model tester at ef5585e7.
- **Symptom.** A request to a socket without the bug was blocked.
- **Cause.** Input filters come from traces of the first socket, but blocked on all.
- **Fix.** A match on a later socket is screened, and [verified](bug-later-socket-passes-known-exploit.md). It stays blocked if screening is skipped or inconclusive.
- **Cost.** Each copy of an exploit for a later socket needs screening.
- **Limit.** Sessions that the guard relays over IPv6 count as those of the first socket. Observe mode still reports
  each match.
- **Test.** `test_input_filter_blocks_only_on_vulnerable_sockets`.
