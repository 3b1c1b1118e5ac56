# Open: adopting a unit with `Before=network.target` creates an ordering cycle

- **Found by** a model tester at dc084b05. Version 0.4.0 has it too.
- **Symptom.** At the next boot systemd deletes one start job of the cycle, such as the agent's.
- **Cause.** The drop-in file adds `After=tocsin.service`, and the agent and the guard have `After=network.target`.
- **Fix.** None was built. Without the drop-in's line, a `Type=notify` unit would wait for an agent that waits for it.
  Without the agent's and the guard's, every host would start them before its addresses exist.
- **Expected failure.** The scenario `adoption_creates_ordering_cycle` in `tests/known_bugs`.
