# A changed socket unit escaped the gate

- **Found by** a model tester of 0.7.0.
- **Symptom.** After a new `ListenStream=`, an `Accept=yes` service was served behind a closed gate, without a warning.
- **Cause.** The loader read a unit's sockets only when it attached the unit.
- **Fix.** It reads them again after each `systemctl daemon-reload`.
- **Test.** `test_gate_follows_a_changed_port_of_a_socket_unit`.
- **Cost.** The loader notices a reload within 1 s. The new port is ungated until then.
