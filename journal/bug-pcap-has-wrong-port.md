# The pcap of an attached service showed TCP to port 0

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** `alert export` wrote that port and protocol for every table without `listen`.
- **Cause.** It read the ports from the table.
- **Fix.** It asks the agent for them. With several ports, a replay shows which one the alert means on this host.
- **Cost.** The export needs a running agent for such a table, and one check if the service has several ports.
- **Test.** `tests/system/test_port_numbering.py`: `test_commands_use_the_discovered_ports`.
