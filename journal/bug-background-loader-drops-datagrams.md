# A loader in the background exits while datagrams are held

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** 178 of 500 datagrams arrived after the agent had been down for 6 s.
- **Cause.** It exited 2 s after its last client, with its queue.
- **Fix.** It stays while an enforced service has a process. Another loader, or `--detach-all`, ends it by a signal.
- **Test.** `test_root_agent_starts_a_loader_that_outlives_it_only_for_an_enforced_service`.
- **Cost.** None known.
