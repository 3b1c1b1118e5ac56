# Filters across updates and renames

## Problem

A filter belongs to a service's name and build, and its ID to a code location. Updates, rollbacks and renames change those. Model testers showed that a variant then gained control, or that
an operator's `filter disable` was lost or reached another bug.

## Decision

A refutation ends only screening, and holds until the replicas change; each build's checks stay applied wherever their code is mapped. `BugLineage` derives the IDs of one bug from the alert log, and a decision is
written for all of them. The file `service-names` records each name with its listener and its former names.

## What failed

| Rule | Result |
|---|---|
| A refutation proves a patch | After a changed password or setting, or a patch that old workers did not run, a variant gained control. |
| Track rechecks by filter | One alert's verdict retired a filter that another stored alert still proved. |
| Every demoted filter needs the verifier | Requests failed until each stored alert had a verdict, and for good if replicas did not start. |
| Copy a disablement to whatever bug the old alert proves next | The patch of a disabled bug disabled another one, and a rollback undid `filter enable`. |
| Any change of the violation's type is a move, so that a hardened rebuild keeps the disablement | It disabled an unknown bug behind a patched one. Only a proof by a hardening check now continues an unchecked stack overflow. |
| Inherit filters and disablements from each name that is no longer configured | The store cannot tell a rename from a removal. A removed service disabled its sibling's filter. |
| Inherit only filters | A rename enforced a disabled filter again. |
| Inherit only from a name with a proof on the running build | A rename with an update, or after a retirement, dropped the checks. The marker ran on all three hosts. |
| Inherit from every former name on that listener (64c8c0dd) | An unrelated program without a replica answered nobody for over 25 s. Such a filter now holds no input. |
| Build the lineage from the present name's proofs | After a rename, a rollback undid `filter enable` again. |
| Give a catalog the former names after its first load | After a restart under the first name, hosts served with 1 of their 2 filters. |

## Reports

Reports knew only events, so they called a rolled-back host patched and a protected one unprotected. Logging `filter_restored` at a rollback was not enough: it missed a build whose filter had never been retired, and
a disablement that ended while the agent was off. The agent now logs the state of its 32 latest filters whenever a service reports its build. One state for each filter also let a directive hide a patch, so
`is_enabled` and `is_retired` are separate. `fleet status` first compared numbers of filters, and took another bug's filter for protection.

A tester once saw the first variant after a rollback cost a restart, and a warning of a crash without an alert. Neither recurred in 2 rollbacks of an attached toy and 8 of an attached Redis. In the first 4 of Redis, the host showed
as reached instead: a search replayed exploits that the patched build had answered. Input from before the last stop of another build now counts only after a live crash or call.
