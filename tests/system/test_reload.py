"""After any reload the guard has the filters of the running build, and no others."""

import signal

from tests.system import freight
from harness.cluster import BINARY_DIRECTORY, wait_until
from tests.system.freight import FREIGHT
from toys import load_toys
from toys.gatehouse.traffic import TOKEN_PREFIX

TELEMETRY = load_toys()["telemetry"]
GATEHOUSE = load_toys()["gatehouse"]


def remove_services(host):
    host.config_path.write_text(host.config_path.read_text().partition("\n[[service]]")[0])


def reload_config(host, expected_event="config_reloaded"):
    event_count = len(host.read_events(expected_event))
    host.send_signal(signal.SIGHUP)
    wait_until(lambda: len(host.read_events(expected_event)) > event_count)


def reload_with_toy(host, toy, **overrides):
    remove_services(host)
    host.add_toy(toy, **overrides)
    reload_config(host)
    host.wait_for_status(
        lambda status: status["serving"] and status["services"][0]["demoted_filter_count"] == 0
    )


def test_filter_is_enforced_after_its_service_fails_is_removed_and_returns(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    freight.protect_cluster(cluster)
    remove_services(host)
    backend = f"127.0.0.1:{cluster.ports.reserve_ports()}"
    host.add_service(
        name=FREIGHT.name, protocol="tcp", listen=host.listen, backend=backend, user="no-such-user"
    )
    reload_config(host, "config_refused")
    remove_services(host)
    reload_config(host)
    reload_with_toy(host, FREIGHT)
    freight.assert_protected(host)


def test_filter_leaves_the_guard_when_the_protocol_changes(create_cluster):
    (host,) = cluster = create_cluster(1, FREIGHT)
    freight.protect_cluster(cluster)
    reload_with_toy(host, TELEMETRY, name=FREIGHT.name)
    screening_count = host.get_service_status()["guard"]["screening_count"]
    freight.assert_serves_benign_sessions(host, TELEMETRY)
    assert host.get_service_status()["guard"]["screening_count"] == screening_count


def test_filter_follows_allowed_programs(create_cluster):
    (host,) = create_cluster(1, GATEHOUSE)
    freight.send_trigger(host, GATEHOUSE)
    host.wait_for_filter_count()
    (trigger,) = GATEHOUSE.build_trigger().get_messages()
    program = TOKEN_PREFIX + trigger.partition(TOKEN_PREFIX)[2]
    reload_with_toy(host, GATEHOUSE, allowed_programs=[program.decode()])
    assert host.query("filter", "list") == []
    reload_with_toy(host, GATEHOUSE)
    assert len(host.query("filter", "list")) == 1


def test_reload_command_reports_whether_the_agent_accepted_the_file(create_cluster):
    (host,) = create_cluster(1, FREIGHT, mode="observe")
    enforcing_config = host.config_path.read_text().replace("observe", "enforce")
    host.config_path.write_text(enforcing_config + "[overlay]\nneighbour_count = 8\n")
    result = host.run("config", "reload", check=False)
    assert result.returncode == 1 and "requires a restart" in result.stderr
    host.config_path.write_text(enforcing_config)
    host.run("config", "reload")
    assert host.get_service_status()["mode"] == "enforce"


def test_reload_applies_replica_settings_without_restarting_the_service(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    (tmp_path / "seed").write_text("first")
    (tmp_path / "table").write_text("listed")
    command = [str(BINARY_DIRECTORY / "sandbox-fixtures/fixture_service"), "single", "{port}"]
    host.add_service(name="fixture", listen=host.listen, command=command)
    host.append_config(f'[service.replica]\nprobe_request = "read {tmp_path}/table"\n')
    cluster.start()
    base_config, pid = host.config_path.read_text(), host.get_service_status()["pid"]

    def expect_reply(settings, expected_reply):
        host.config_path.write_text(base_config + settings)
        host.run("config", "reload")
        arguments = ["service", "test", "fixture", "--json"]
        wait_until(lambda: f'"{expected_reply}"' in host.run(*arguments, check=False).stdout)

    expect_reply(f'files = ["{tmp_path}/table"]', "listed")
    expect_reply("", "failed")
    seed = f'seed_data = [{{ source = "{tmp_path}/seed", destination = "{tmp_path}/table" }}]'
    expect_reply(seed, "first")
    (tmp_path / "seed").write_text("second")
    expect_reply(seed, "second")
    assert host.get_service_status()["pid"] == pid
