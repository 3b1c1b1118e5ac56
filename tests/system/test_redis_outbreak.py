"""The main job on Debian's unmodified redis-server, with the toy module loaded."""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import TOY_DIRECTORY, run_tocsin, wait_until
from toys.redis_module import commands
from toys.redis_module.commands import encode_command, exchange_messages


def run_benchmarks_until(stop_event, port):
    """Repeat redis-benchmark. The last run starts after stop_event is set."""
    is_last_run = False
    while not is_last_run:
        is_last_run = stop_event.is_set()
        options = ["-t", "ping,set,get,incr,lpush,hset", "-r", 100_000, "-n", 500, "-c", 4]
        assert len(commands.run_benchmark(port, *options)) == 7


def assert_answers_near_misses(port):
    longest_text = commands.OVERFLOWING_TEXT[-commands.LABEL_CAPACITY :]
    for request, expected_reply in [
        (encode_command(b"PARCEL.LABEL", longest_text), b":%d\r\n" % sum(longest_text)),
        (encode_command(b"SET", b"PARCEL.LABEL", commands.TRIGGER), b"+OK\r\n"),
        (encode_command(b"PARCEL.LABEL", commands.OVERFLOWING_TEXT, b"x"), b"-ERR usage"),
        (encode_command(b"MULTI") + commands.TRIGGER, b"+OK\r\n+QUEUED\r\n"),
    ]:
        assert exchange_messages(port, [request]).startswith(expected_reply)


def test_one_trigger_protects_every_redis_without_a_failed_request(create_cluster):
    origin, *other_hosts = cluster = create_cluster(4, site_count=2)
    for host in cluster:
        host.add_service(**commands.get_service_settings(TOY_DIRECTORY, host.listen))
    cluster.start()
    run_ids = [commands.read_run_id(host.port) for host in other_hosts]

    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        loads = [executor.submit(run_benchmarks_until, stop_event, h.port) for h in other_hosts]
        try:
            for host in other_hosts:
                host.wait_for_status(lambda s: s["services"][0]["guard"]["frame_count"] > 100)
            exchange_messages(origin.port, [commands.TRIGGER])
            for seed, host in enumerate(cluster):
                host.wait_for_filter_count()
                for variant in commands.generate_variants(seed):
                    exchange_messages(host.port, variant)
                assert_answers_near_misses(host.port)
        finally:
            stop_event.set()
        for load in loads:
            load.result()

    assert [commands.read_run_id(host.port) for host in other_hosts] == run_ids
    assert len(origin.read_events("service_started")) == 2
    assert [host.get_status()["filter_count"] for host in cluster] == [1] * 4

    (alert,) = origin.query("alert", "list")
    command = commands.get_service_settings(TOY_DIRECTORY, origin.listen)["command"][:-1]
    for module_name, exit_status in [("redis-parcel.so", 0), ("redis-parcel-patched.so", 3)]:
        arguments = ["alert", "verify", alert["id"], "-c", origin.config_path, "--", *command]
        result = run_tocsin(*arguments, TOY_DIRECTORY / module_name, check=False)
        assert result.returncode == exit_status, result


def test_observing_host_logs_a_variant_that_only_screening_would_have_blocked(create_cluster):
    origin, host = cluster = create_cluster(2)
    for entry in cluster:
        settings = commands.get_service_settings(TOY_DIRECTORY, entry.listen)
        entry.add_service(**settings, mode="observe")
    cluster.start()
    exchange_messages(origin.port, [commands.TRIGGER])
    host.wait_for_filter_count()
    exchange_messages(host.port, list(commands.generate_variants(seed=1))[-1])
    event = wait_until(lambda: host.read_events("known_bug_reached"))[0]
    assert event["client"].startswith("127.0.0.1:") and event["reached_service"]
