# A transparent TFTP server whose command has {port} serves no client

- **Found by:** A model tester at 8c563647. A regression from version 0.4.0, which 0b26e6f7 has too. 18b9c174 fixed it, and 7721aaf8 reopened it.
- **Symptom:** With `listen = "0.0.0.0:69"` and `client_address = "transparent"`, Debian's `atftpd --port {port}` and `in.tftpd -a :{port}` complete 0 of 4 downloads,
  and status has no warning. Version 0.4.0 completes 4 and 3. `in.tftpd` with `service_port = 6969` fails too. With `service_port = 69` both work. This breaks G17.
- **Cause:** `serves_tftp` in `src/supervisor/linux/supervisor.cpp` and `PacketInfoTranslator::observe_call` recognise TFTP by the port that the service binds, not by the public port.
  Any other server has [the lost replies](bug-transparent-reply-port-loses-replies.md).
- **Fix:** **Open.** Set `service_port = 69`, and let the server bind that port.
- **Test:** `tests/known_bugs/scenarios/tftp_port_placeholder_loses_replies.py`.
