# New connections were reset while a large service died

Found by an independent model tester at 0c3dafc4.

**Symptom.** With a heap of 4 GiB, 135 connections were reset within 0.8 s of the crash.

**Cause.** A listener that existed 20 ms after a crash counted as a restarted one, but a process closes its sockets after its memory is freed.

**Fix.** If the server itself has crashed, SYNs wait until the agent reports a start. A fault whose handler has `SA_SIGINFO` and `SA_RESETHAND` counts as such a crash.

**Tests.** `holds_new_connections_while_a_crashed_server_still_has_its_listener`.

**Cost.** A server that survives such a handler gets no new connection for 30 s.
