# A guard without an agent forwarded variants

Found by independent model testers at a488f1a: `stopped_agent_skips_screening`.

**Symptom.** Under `gate_policy = "screen"`, each variant killed the service while the agent was stopped.

**Cause.** An outage of the replicas permitted skipping on a host that was cut off.

**Fix.** Such a host holds input until replicas return.

**Cost.** Its clients are reset after `hold_timeout`.

**Tests.** `holds_input_under_the_screen_policy_while_no_agent_runs`, `awaits_replicas_if_cut_off_or_suspended_or_configured_never_to_skip`.
