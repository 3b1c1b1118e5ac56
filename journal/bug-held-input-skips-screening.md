# Held input skipped screening

Found by an independent model tester at 0c3dafc4.

**Symptom.** 1,951 of 2,000 held requests passed unscreened. A variant among them killed Redis, and 1,180 benign requests failed.

**Cause.** Released packets passed the firewall again as new input, so their backlog counted as an overload.

**Fix.** The holder hands them to screening itself, and marks them. A session does not skip while it has such a packet, or if it starts within 1 s of a release. New input behind the backlog has the budget of an attack.

**Tests.** `screens_all_held_input_however_long_the_backlog_takes`.

**Cost.** Full screening lasts about 1 s longer after an opening.
