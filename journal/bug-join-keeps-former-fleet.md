# `join` reported success and kept the former fleet

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** With the token of a new fleet of the same operator key, the host kept its roster and got no lease. A running host ignored the token and `--intermittent`.
- **Cause:** A host keeps the roster with the higher version, and only `operator_key` was compared.
- **Fix:** `join` fails if the saved roster is newer and has another issuer. A running host fails if the token's issuer is not listed and answers; a removed issuer's token stays repeatable, as the Ansible role needs. The issuer admits a member again if it asks to be intermittent.
- **Test:** `test_join_refuses_a_host_of_the_operators_other_fleet`, `test_repeated_join_makes_a_host_intermittent`
- **Cost and limits:** Replacing the roster was rejected: the former fleet's roster, policy and directives have valid signatures and higher versions, and would spread. The new issuer lists a refused host until it joins again or expires.
