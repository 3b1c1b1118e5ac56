# Open: a drill of 1,000 honest hosts exhausts 32,768 process IDs

- **Found by:** a model, while measuring the costs of 0.5.0.
- **Symptom:** During the audit no process of the machine could fork, and the drill took four minutes. One run of four
  failed.
- **Cause:** A host that screens has about 32 tasks, against 21 in 0.4.0: six more of screeners, two more replicas and
  three more threads of the agent.
- **Fix:** None. A larger `kernel.pid_max` should avoid it, but was not tried.
- **Test:** None, since it would stop every other test.
