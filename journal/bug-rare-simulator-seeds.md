# Simulator tests miss their limits on rare seeds (open)

Found by a developer, who ran all seeded tests on 71000 to 71002 (dc084b05, without `ElectionTraffic`) and 73000 to 73002
(7124e1c6), and the 57 fastest on 72000 to 72199 (30ef596e). No cause was traced and no fix was tried.

| Test | Seeds | Failure |
|---|---|---|
| `catch_up_cost_follows_the_difference` | 72010, 72173 | Served after 1.04 and 1.01 s, against 1 s |
| `host_with_an_empty_disk_catches_up_among_liars` | 73000 | Served after 3.42 s, against 3 s. That seed passes at dc084b05 |
| `few_copies_of_a_large_alert_cross_the_wan` | 72172 | 4.17 MB, against 4 MB. That seed passes at 7124e1c6, which does not change how alerts spread |

`test_simulation_meets_its_limit_on_a_rare_seed` runs the first two as expected failures.
