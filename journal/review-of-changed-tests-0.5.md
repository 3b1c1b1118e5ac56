# Review of the tests that 0.5.0 changed

A model that wrote none of the changes did this review. It read every line changed or deleted between a488f1a and 415bf42 in
`tests`, `harness`, `drill`, `benchmarks`, `toys` and `docs/guarantees.md`. No seed was changed, and no load reduced.

## Weaker than before

| Change | What was lost | Result |
|---|---|---|
| `ReplicaLogin` no longer keeps an overlong password | Nothing showed that an exploit in a password is still proven | **Bug.** `test_exploit_in_a_password_gives_a_filter` has four cases that 0.4.0 passes. The one that needs particular letters now fails, and is an expected failure |
| `node_test` expects throttling instead of muting | The relay of a forgery could be throttled unnoticed | The mechanism had to change, since muting kept hosts closed. The assertions on the relay and on `penalty_count` are restored |
| The same change, in the unchanged `muted_honest_count` of drills and simulations | It no longer sees a refutation that is charged to an honest host | **Partly restored:** two simulations without hostile hosts assert `penalty_count` 0. With hostile hosts, status would have to name throttled peers |
| P4's checker rule covers only the replying service's alerts | 0.4.0 also required the alerts of other services, unless they started late; before a679e6f, of all | **Not restored:** services now open separately, so the old rule would fail by design. One `short` and one `services` record passed the oldest rule too |
| `test_disabled_filter.py` accepts a reset | Any reset passed | Needed: the trigger is now shed, not blocked, since its history is erased. The test now asserts that the guard ended the connection |
| `releases_waiting_sessions_whose_clients_have_gone` waits for `hold_timeout` | Early release in a backlog | Needed: untried input must wait. A session now stays that long even after its client's reset |

## As strict, or stricter

| Change | Reason |
|---|---|
| Two deleted tests of unterminated exploits; the byte-by-byte variant | An invented end of stream is no proof. The replacements hold the input, block at the real end, and add longer variants |
| `serves_a_session_whose_joined_head_and_tail_form_a_trigger` | An erased history is no proof; the trigger still must not reach the service |
| `stops_the_last_segment_of_a_trigger_that_began_before_the_filter` | The old replica model answered what the service had not. With it the trigger is still stopped, by a clean end |
| `"<reset>"` for shed input; `test_resend.py` | Each pins one ending, and a loss must be visible |
| Skip policy; `screen` without an agent | Less input may skip screening; `should_skip_in_flood` is gone |
| `tcp_proxy_test` reconnections | A connection must reach a running service once, not three times |
| A hang is inconclusive in `check_test` | A limit refutes nothing. The overlay still counts it as a refutation |
| `[[ data && data ]] && one` | Bash syntax; `shell_grammar_test` has it for Bash, and compares both dialects with real shells |
| `TokenFormats` | It compares the same bytes, and also requires that bound values are overwritten |
| a1ac352 | 15 is the first invalid transform. Status 400 counts as no reply, but exact block counts remain, and benign requests need 200 |
| c5cb7c6 | The exempted warning is true, and must match the coverage count. Two other rules can no longer pass on it |
| 0.3.0 store: 4 filters and 1 disabled, not 5 | The same five, counted separately |
| Damaged stores | Intact records must now survive, and the skipped offset is tested |
| Hardened rebuild in `test_fleet_reports.py` | It was an expected failure for a while, and passes again |
| No refusal of IPv6 in `test_adopt.py` | `test_ipv6_clients.py` requires service instead |
| Exit status 143 after SIGTERM | It is the service's own manner of exit |
| Roster keys in `test_limits.py` | One had small order; the sizes are unchanged |
| Two sentences of `docs/guarantees.md` | Both were exceptions, so the promises are stronger. `late_service_catches_up_while_the_other_serves` and `screens_a_backlog_that_the_gate_has_released` test them |
| Other changes | New signatures, options of fixtures and argument parsing |

## Changes after 415bf42

Another model that wrote none of them read the same paths and `sim`, up to 3c254bc. No seed was removed.

| Weaker | Result |
|---|---|
| 9ce82c5 removed the `for(;;)` case of `test_patch_that_stalls_an_old_alert_does_not_keep_the_service_closed`, and gave no reason | **It hid an [open bug](virtual-clock.md#the-earlier-fixes-one-by-one):** as it was, the case fails in 2 of 48 loaded runs. It is back as two cases that fix which limit comes first. One passed 24 of 24 runs, and the other is an expected failure |
| The same commit removed the bound of 5 checks | That bound was a race, since the count settles at up to 7. The test now requires fewer than the 16 of a retried check |
| `test_job_of_another_user_does_not_delay_a_stop` and the `main-pid` case of `test_stop_script_flushes_a_writer_after_the_main_process_has_ended` became expected failures | **Not restored:** each fix lost data and was undone. Neither test is in 0.4.0 |
| fc6b3d9 replaced the workloads of three tests in `test_unit_writes.py` | Two now run both, and passed 12 of 12 runs. The third only binds before its fork, and its old form passes too |
| The message queue test sends the exploit's padding instead of other bytes | It sends both |
| `docs/guarantees.md` leaves three violations to the README, which omitted that benign input can be shed | That sentence is restored |

| As strict, or stricter | Reason |
|---|---|
| `muted_honest_count` includes throttled hosts | This completes the restoration above. One opening test, whose host refutes true alerts, keeps the old meaning |
| Samba's adoption and RPC tests; heap offsets; the client that arrives with a signal; the password that needs letters | A retry or an expected failure is gone, or an assertion is added. A new password case, `scheme-word`, fails |
| `load_common.py` lets clients share the host's cores | Only expected failures use it. On four cores they may fail for lack of CPU alone |
| `docs/deployment.md`: small fleets may remove two keys | The threshold is that of 0.4.0, whose manual promised more than its code did. The text is narrower, and the behaviour the same |
| `docs/outbreak.md`: a directive needs 8 digits | Likewise. 0.4.0 refused a shorter prefix, and its help and a unit test said so |

## Changes after b78bf57

A third model that wrote none of them read `tests`, `drill` and `docs/guarantees.md`, up to ba4b0ba. No seed was changed, and no load reduced.

| Weaker, or unreliable | Result |
|---|---|
| bc93c4e deleted a scenario whose option `--restart` still lost writes | Restored as `guard_restart_fails_stop_command` |
| The toy of 8db4d19 has only ticket bytes above 127 | With random 32-bit tickets, 4 to 6 of 100 valid sessions were blocked. After cab9970, none of 200 |
| `test_host_with_only_the_filter_of_another_bug_is_exposed` failed once under load | It queried before both services had a build ID, and now waits for that. Such a host still shows as PROTECTED until its service starts |
| `test_announced_process_succeeds_a_terminated_main_process` failed once under load | The test is right and unchanged: it met a [race in the supervisor](unit-wrapper.md#stops-what-was-tried) |
| P4 no longer counts a unit's `ExecStop=` as a client | **Not restored:** it is the cost of [keeping that command's writes](unit-wrapper.md#the-units-own-requests) |

| As strict, or stricter | Reason |
|---|---|
| 8197bc7: the second TLS client sends `close_notify` | The test was wrong. Its old client killed the unguarded toy in 10 of 10 runs, and the new one in none. The stalled client and the assertions are unchanged |
| 17fe0e3: the drill's excuse for a lost login | It has one more condition |
| Seven other deleted Linux scenarios | Each has an ordinary test instead, and each still passed when rerun |
| The scan of Redis | Its ordinary test has twice the keys, and the same limit |
| Two deleted Windows scenarios, and `test_open_bugs.py` | By reading, their replacements have the same cases and more assertions |
| Five undone fixes | Their expected failures are back. The tests that remain lost only assertions on the undone mechanisms |
| Samba's adoption, and other former expected failures | A retry or a marker is gone |
| `docs/guarantees.md`: a directive expires by a wall clock | The text is narrower; directives already did |

## Changes after c0f8585

A fourth model that wrote none of them read `tests` and `docs/guarantees.md`, up to b4f594e. `harness`, `drill` and `sim` are unchanged. No seed was removed.

| Weaker, or unreliable | Result |
|---|---|
| The test that replaces `sigterm_overtakes_awaited_signal` had 5 stops, not 20 | Restored, and it passes |
| `pgbench_stalls_after_alert` became a test without its latency limit of 2 s | The old scenario passed one rerun. It is back, outside CI, as `pgbench_stalls_without_skipping --defaults` |
| Odd seeds of the heal at 15% loss omit `invent-index` | **Not restored:** that case was an expected failure, and still is, with the same seed and limit |
| A drill that needs `/dev/net/tun` is skipped without access | Root still runs it |
| New tests with a tight limit | Unchanged: `test_stop_command_that_runs_as_root_does_not_delay_sigterm` has 4.9 s, and `test_unit_without_a_main_process_lasts_until_a_sibling_respawns_the_server` 2 s. `test_sigterm_does_not_overtake_a_stop_signal_that_the_service_awaits` sleeps for 1 of 5 s |

| As strict, or stricter | Reason |
|---|---|
| Seven other deleted Linux scenarios | Each has an ordinary test instead, and each passed when rerun |
| The deleted Windows scenario | Its replacement has one more case. It had the usual timeout of 60 s without needing it, and has 30 s again: six such tests at once on two cores took at most 14 s each |
| A Windows test sends up to eight variants first | The test was wrong if the first was blocked by chance. Still only one may pass |
| `wait_for_coverage`; the wait before `filter disable` | Each awaits a precondition, and the assertions are unchanged |
| Election traffic, relay loss, IPv6 sockets and other former expected failures | A tolerance or a marker is gone |
| `docs/guarantees.md` | Only results changed, and the failure is still listed |

## Changes after 0b26e6f

A fifth model that wrote none of them read `tests` and `docs/guarantees.md`, up to 8c56364. `harness` and `sim` are unchanged. No seed was removed.

| Weaker, or unreliable | Result |
|---|---|
| `test_fast_flow_passes_without_loss` sent 36,000 datagrams, and its scenario 60,000 | Restored, and it passes under load |
| Both tests of `test_screened_datagrams.py` assume that the guard gets its 4 MiB receive buffer | They skip if `net.core.rmem_max` is lower. No run with a lower value was made |
| `positive_status_code_learned_as_token` became a unit test | It is also a case of `test_record_is_served_if_a_replica_returned_a_status_code_for_it`, which 0.4.0 fails |
| The test that replaces `paused_feed_exhausts_drain_limit` omitted its pauses of 20 ms | Restored as a further case. It keeps `skip_screening = "never"`; the scenario, with the default, passed one rerun |
| `http2_body_length_stalls_clients` became two unit tests | **Not restored:** its limit on throughput depends on the machine's load. It passed 4 of 4 reruns |
| `legacy_capget_prevents_replica` became a unit test, which starts a replica but raises no alert | **Not restored.** Both forms of the scenario passed one rerun |
| P4 no longer counts a stopping process that connects to its own listener as a client | **Not restored:** it is the cost of [keeping that service's writes](proxy-without-wrapper.md#failed-fixes-of-the-supervisor-up-to-050) |
| `redis_pool_lets_variant_pass` shows its bug only in some runs | Unchanged. It held in 5 of 5 runs here |

| As strict, or stricter | Reason |
|---|---|
| Eight other deleted Linux scenarios | Each has an ordinary test instead, and each passed when rerun |
| `adoption_creates_ordering_cycle` | It ended in its set-up. An expected failure in `test_adopt.py` covers the bug |
| Three deleted Windows scenarios | By reading, their replacements have the same cases and limits, and more assertions |
| The lone witness at 15% loss, seed 72010 and the saved witnesses without a quorum | A marker is gone. 50% loss and seed 72285 are new expected failures |
| The other new expected failures | Each fails on the assertion for its bug, and not in its set-up |
