# A detached guard kept an expired observe directive

Found by an independent model tester.

**Symptom.** While its agent was away, a guard forwarded everything, with no lease, after the directive had expired.

**Cause.** Only the agent knew the expiry time.

**Fix.** The guard gets that time with the mode, and enforces from then on.

**Tests.** `ends_an_observe_directive_while_no_agent_runs`.
