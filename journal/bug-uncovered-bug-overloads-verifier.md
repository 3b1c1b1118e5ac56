# A bug without an execution filter overloads the verifier

Found by independent model testers at a488f1a: `uncovered-bug-overloads-verifier`, `uncovered_bug_fails_clients`. **Open.**

**Symptom.** After one alert for a build without call frame information, most benign sessions time out at a quarter of the earlier load. Status names the cause.

**Cause.** Without a check, only the verifier can see a variant that does not crash, so it runs all input: about 600 requests/s on four cores.

**Not fixed.** Letting input pass under load would give a variant control. Breakpoints on the proven function spared the input that did not run it, and both scenarios held. That attempt was undone, because [variants gained control](bug-variant-skips-verifier.md).

**Test.** Expected failure: `uncovered_bug_overloads_verifier`.
