# Commands reported success without an effect

- **Found by** independent model testers at a488f1a (a lead) and fde8cb0 (`commands_report_success_without_effect`).
- **Symptom.** A directive for a mistyped service or filter ID, and `filter enable` under a directive, exited with 0.
- **Cause.** Only a directive's site and querier were checked.
- **Fix.** The directive is sent first, because it is urgent and its target may exist only on other hosts. If this host lacks the target, the
  command asks the fleet, and fails if no host has it. `filter enable` fails under a directive.
- **Test.** `tests/system/test_directives.py`: `test_command_without_an_effect_fails`.
