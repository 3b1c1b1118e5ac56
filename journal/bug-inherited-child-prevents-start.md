# An inherited child prevents the start

- **Found by** a model tester at b78bf57a. A regression against 0.4.0.
- **Symptom.** A unit with `PAMName=` never started its service.
- **Cause.** The supervisor waited for all of its children, including `(sd-pam)`.
- **Fix.** Inherited children stay with [the proxy](bug-supervisor-preempts-stop-script.md).
- **Test.** `test_unit_with_a_pam_session_starts_and_restarts`,
  `test_inherited_child_does_not_prevent_the_restart_after_a_crash`.
