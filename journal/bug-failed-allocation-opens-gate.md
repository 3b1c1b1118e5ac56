# A socket without memory for its state passed the socket hook

- **Found by** reading.
- **Symptom.** A connection whose option memory was used up reached the service behind a closed gate, if the firewall's table was absent. It was never captured.
- **Cause.** A socket without a state counted as that of another program.
- **Fix.** A per-CPU state stands in.
- **Test.** `KernelOwnership.gates_a_socket_whose_state_the_kernel_cannot_allocate`.
- **Cost.** Each packet of such a socket counts as a connection.
