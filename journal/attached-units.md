# Attached units under systemd

## Problem

The kernel path had tests against cgroups that a test creates, and few under systemd. 112 test functions described the wrapper's imitation of systemd, and went with it. This entry maps
the path's eleven requirements to their tests, and records what the new ones found.

## Requirements and their tests

Names with `test_` are in `tests/system`. The others are in `tests/network_hooks` and `tests/observer`.

| Requirement | Tests |
|---|---|
| 1. Adopting and undoing change no process, socket or connection | `test_unit_is_shown_adopted_and_restored`, `test_one_trigger_protects_every_running_redis` |
| 2. No failure of Tocsin affects an observed unit | `test_observed_unit_outlives_a_failure_of_tocsin` (crash, pause, bad configuration, full disk, upgrade, removal), `test_unit_needs_no_dependency_on_the_agent`, `test_attached_daemon_behaves_as_a_bare_one` |
| 3. The gate fails closed | `test_boot_gate.py`, `test_closed_gate_passes_nothing`, `test_enforce_mode_adds_only_a_restart_after_a_crash`, `starts_closed_and_survives_a_firewall_flush` |
| 4. Every process has its checks | `test_filter_follows_restarts_updates_and_the_observer`, `test_filter_covers_late_loads_reexecutions_and_queued_input`, `test_one_trigger_protects_every_later_instance`, `neither_traces_nor_holds_other_programs` |
| 5. Held input is not lost, and a crash makes clients wait | `test_unit_crashes.py`, `test_stop_saves_while_the_gate_is_closed_and_no_tocsin_process_runs`, `test_closed_gate_passes_the_commands_of_the_unit`, `holds_input_but_not_replies`. The 100 ms after 30 s is a figure of `docs/data-path.md`, not a test. |
| 6. Every kind of socket | `test_unit_sockets.py`, `test_unit_templates.py`, `holds_ipv6_and_ipv4_clients_of_a_wildcard` |
| 7. TLS | `test_tls_attached.py` |
| 8. The exploit is still in the capture | `keeps_the_input_before_a_fault_while_traffic_continues`, `keeps_the_login_of_an_idle_connection_while_the_rings_wrap`, `reports_both_versions_of_a_segment_that_tcp_discards`, `never_blocks_by_an_input_filter_after_a_gap` |
| 9. Nobody gains root | `test_loader.py`, `test_service_user_cannot_reach_key_store_or_control_sockets`, `test_command_cannot_reach_the_agent_or_the_loader`, `agent_cannot_read_root_files_through_its_settings` |
| 10. Status shows the kernel's state | `test_status_follows_the_kernel`, `test_status_follows_a_port_that_changes_without_a_signal`, `test_paused_observer_is_a_warning_and_ends_with_the_undo`, `test_status_shows_a_dead_loader_until_its_restart`, `reports_detached_hooks_and_an_ended_loader` |
| 11. The main job on this path | `test_one_trigger_protects_every_running_redis`, `test_default_drill_protects_every_honest_host[kernel]`, `test_one_trigger_protects_a_peer_on_the_kernel_path` (eight service kinds), `test_tls_attached.py`, and the promise check with `uses_kernel_path` |

These tests repeat failures that other eBPF agents have reported. `kernel-data-path.md` has the others.

| Failure | Test |
|---|---|
| `daemon-reload` detaches a unit's programs | `test_closed_gate_passes_nothing[reloads-of-systemd]`: 80 reloads and 20 re-executions under input |
| A restarted unit loses its programs | `test_closed_gate_passes_nothing[restarts]`, `test_input_is_captured_and_held_also_after_a_restart` |
| Status is healthy although the cgroup has died | `test_status_follows_the_kernel`, whose agent runs in a cgroup namespace |
| A probe belongs to a replaced file | `test_filter_covers_late_loads_reexecutions_and_queued_input` renames a file over the plug-in, and attacks the old process and a new one |
| `RLIMIT_MEMLOCK` stops the agent | `test_tocsin_needs_no_locked_memory`. `MemoryMax=` is untested, because the development machine's cgroup v2 has no memory controller. |

## Restarting after a crash that systemd does not see

`RestartForceExitStatus=` acts only when a signal ends the main process. These stayed down after a crash or a filter's hit: a `Type=oneshot` unit, one without a main process such as
Postfix's, a container, whose manager exits with a status, and any crash handler that calls `exit`, such as Go's.

| Option | Result |
|---|---|
| Add every exit status to the policy | It also restarts after a bad configuration, and does nothing without a main process. Not built. |
| Kill the process when its handler calls `exit_group` | It needs a hook on every system call of the machine, before any alert. Not built. |
| The agent restarts after a crash that a stop follows | Written first. A worker's crash just before an operator's stop would undo that stop, and the time of a filter's hit was known only when the agent received it. |
| The kernel notes when the *server* ends after its own crash or a SIGKILL. The loader compares that with the time at which systemd left the active state. | Chosen. The agent only asks, so it cannot start a unit that an operator has stopped. |

Two cases are left to the unit's `Restart=`. systemd drops a descriptor store when the unit stops, so a restart would begin empty and could overwrite saved state. And systemd unloads a unit
that has ended successfully and that nothing refers to, together with its timestamps; two tests failed until their unit was enabled.

## `Accept=yes`

No process of such a service lasts, and replicas need a server that listens. A stand-in process, which the observer could have scanned like any other, was rejected: it would run with the
unit's environment outside the unit's confinement. Instead the observer asks systemd for the template's command and user, and describes `systemd-socket-activate` with that command as the server.
The first attempt replayed benign sessions but never the crash, because replicas skip a program that is not listed. Listing it was the only further change that the main job needed.

`systemd-socket-activate` refuses an IPv6 address without `/proc/net/if_inet6`, which replicas lack, so it always listens on IPv4. The first test used `0.0.0.0:7000` and missed that for a plain `ListenStream=7000`.

## What the comparison with bare daemons found

`test_attached_daemon_behaves_as_a_bare_one` runs 18 daemons through reload, crash, upgrade, stop and start: bare, enforced and observed, on one host. It compares systemd's state, the server's user,
capabilities, tracer and seccomp mode, its TCP listeners, and whether its usual client is answered. The crash is a jump to an unmapped address, because a container's init ignores `kill -SEGV`.
With the restart above in place, it found no difference. One host for each mode, with a real `dpkg --install` of Tocsin in each, took about 18 minutes in all, so it runs the package's `postinst` instead.

Moving the examples to the kernel path found that `alert verify` started a candidate Redis as `redis-check-rdb`, because it replaced the first argument by the program's path.

An enforced unit's input waits until its first build is recorded, which after a boot took 18 s for Tomcat and Postfix and 8 s for etcd (real processes, one run each, four cores at a load average near 60).
