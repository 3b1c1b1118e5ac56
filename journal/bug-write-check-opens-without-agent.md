# Without the agent, a file-write filter lets a client choose the path (open)

- **Found by:** an independent model tester, as a regression of 3ad24a9a.
- **Symptom:** With the agent stopped, a variant of a proven write to an absolute path creates its file.
- **Cause:** A service that stopped without the agent got `EACCES` on its own save, and lost acknowledged records. The fix lets an unfamiliar write run while the agent is away,
  on the assumption that the closed gate admits no input. It admits `exempt_networks`, and clients in the service's cgroup.
- **Kept, because** the lost save needed only a stopped agent, and this needs such a client too. No fix has been tried. One could admit the write only if no input has arrived since the agent's end.
- **Test:** the expected failure `write_check_opens_without_agent`.
