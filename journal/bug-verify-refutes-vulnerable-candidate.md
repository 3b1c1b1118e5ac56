# `alert verify` refuted an identical copy of a vulnerable program

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** For an attached service with two ports, a byte-identical candidate gave exit status 3.
- **Cause.** The candidate took its protocol and further ports from the table, which has none if they are discovered.
- **Fix.** The agent describes the running build's listeners, with their TLS marks, and an attached service's candidate inherits them.
- **Cost.** None.
- **Test.** `tests/system/test_port_numbering.py`: `test_commands_use_the_discovered_ports`.
