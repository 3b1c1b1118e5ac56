# Status was healthy after a late `oif lo` rule, while IPv6 UDP clients got no answer

- **Found by** a model tester, as a lead. Reproduced at b78bf57.
- **Symptom.** Adding the rules cleared `listener_error`, but IPv6 clients were served only after a restart of the service.
- **Cause.** Without the rules a dual-stack socket is bound to an IPv4 address. Status checked the rules and not that socket.
- **Fix.** The supervisor reports the socket as a route, and `listener_error` asks for the restart while it is open.
- **Limit.** The restart is still needed: the kernel cannot bind a socket again.
- **Test.** `test_listener_error_lasts_from_a_late_interface_rule_to_the_restart`.
