# Floods from the clients' own addresses time benign sessions out

Found by independent model testers at a488f1a: `flood-from-shared-addresses`, `flood-holds-service-threads`, `flood-saturates-shared-replica`, `flood-sheds-benign-input-untried`, `flood-skips-screening-of-new-variant`. **Open.**

**Symptom.** Beyond the replicas' capacity, benign sessions wait until their clients give up. None is reset untried.

**Cause.** A variant's first requests are those of a benign session, and come from the same addresses, so all must be screened.

**Attempts.** Version 0.4.0 passed some of these floods by skipping screening or shedding untried input, which restarted services and reset benign clients. Both were removed. Ranking by content, the connection window and shedding of isolated hits remain, and do not suffice.

**Rates.** `python3 -m benchmarks.protected_load TOY --phases attack_same_addresses --seconds 4 --rate 100 --no-large --tls-group X25519 --variant-rate RATE`, one run each, on four cores of a 32-core AMD EPYC that ran five toys at once:

| Variants/s without a benign failure | Toys |
|---|---|
| 1,000 | 27 of 38 |
| 250 | `archives`, `dispatch`, `docks`, `gatehouse`, `invoices`, `labels`, `payroll`, `shipments`, `spooler` |
| 100 | `portal` |

`permits` gave no result, also with version 0.4.0. That version passed 30 toys at 1,000/s: also `gatehouse`, `shipments` and `spooler`. `shipments` and `docks` restarted once there, before [a fix](bug-short-handle-lets-variant-pass.md) that was shown only for `shipments`. From other addresses, both pass all 37 at 1,000/s.

**The three regressions.** `gatehouse` passes since [a fix](critical-calls.md). `shipments` passed three later runs of three, and failed one on an overloaded machine. `spooler` still fails, with 45 of 400 sessions, and passes 500/s. Version 0.4.0 let 78 to 92% of its frames skip screening during the attack, and in two later runs also failed 1 and 31 sessions. No check dominates the profile: each harmless request forks a shell in the live service, and a process in a replica.

**Later attempts.** Both were measured on a busy machine, showed no gain, and were dropped. Closing the shared replica's connections of waiting probable exploits: `spooler` failed 45 to 244 of 400 sessions, against 38 to 194 without. Never throttling the isolated replicas: `portal` at 250/s failed 319 and 324, against 287 and 323. At 1,000/s the patched `spooler` needs 3.9 of its four cores without an agent, so no core is left to screen every frame.

[The next attempt](flood-cost.md) cut the cost of a verdict, and tried a window for connections.

**Test.** Expected failure: `flood_holds_service_threads`.
