# A bug without an execution filter overloads the verifier

Found by independent model testers at a488f1a: `uncovered-bug-overloads-verifier`, `uncovered_bug_fails_clients`. **Open.**

**Symptom.** After one alert for a build without call frame information, most benign sessions time out at a quarter of the earlier load. Status names the cause.

**Cause.** Without a check, only the verifier can see a variant that does not crash, so it runs all input: about 600 requests/s on four cores.

**Not fixed.** Letting input pass under load would give a variant control. Breakpoints on the proven function spared the input that did not run it, and both scenarios held. That attempt was undone, because [variants gained control](bug-variant-skips-verifier.md).

**Since 0.7.0** [fresh runs report control-flow edges](unchecked-hijacks.md) for such a hijack, and the verifier ran four or five jobs in each run. `uncovered_bug_fails_clients` held at 14498a48.
`uncovered_bug_overloads_verifier` held three times, once with 2.1 of four cores busy, clients included. It failed twice while other work took its cores (1,580 and 754 of 2,040 sessions).
Each frame still costs a fresh run of its whole session. Other bugs without a check still send all input to the verifier.

**Test.** `test_verifier_gets_only_input_with_a_new_control_flow_edge`.
