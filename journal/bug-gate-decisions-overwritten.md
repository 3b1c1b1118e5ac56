# Local and directed gate openings overwrote each other

Found by independent model testers at a488f1a: `directive-undoes-local-gate-open`, `local-gate-open-cancels-directive`, `reload-ends-gate-open`, `status-shows-ended-directive-in-effect`, `key-replacement-drops-directives`.

**Symptom.** Either ended the other, a reload ended the local one, and status listed directives that had no effect.

**Cause.** Both lived in one variable of an object that a reload replaces. Status judged a directive by its whole scope.

**Fix.** The agent keeps local deadlines by service name, and the guard gets the later of the two. Status judges a directive by this host's site and services. A new operator key must end the old key's directives, since that key may be stolen; status now says so.

**Tests.** `test_local_and_directed_gate_openings_do_not_end_each_other`, `test_new_operator_key_warns_of_the_directives_that_it_ends`.
