# A paused agent refused a unit's next supervisor

- **Found by** independent model testers at a488f1a (`unit_restart_refused_while_agent_paused`).
- **Symptom.** The unit stayed failed.
- **Cause.** The agent accepted the new connection before it had read the end of the old one.
- **Fix.** It accepts nothing while a channel that has hung up is unread.
- **Cost.** Up to 100 ms at such a start.
- **Test.** `tests/system/test_supervision.py`:
  `test_exec_is_accepted_by_an_agent_that_missed_the_end_of_its_predecessor`.
