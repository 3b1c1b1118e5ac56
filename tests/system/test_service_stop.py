"""A service with `command` keeps its data however Tocsin ends it."""

import signal

import pytest

from toys.redis_module.commands import encode_command, exchange_messages


@pytest.mark.parametrize("method", ["SIGTERM", "SIGKILL", "restart", "reload"])
def test_redis_keeps_its_unsaved_data(create_cluster, tmp_path, method):
    (host,) = cluster = create_cluster(1)
    command = ["redis-server", "--port", "{port}", "--dir", str(tmp_path), "--logfile", "log"]
    host.add_service(name="redis", listen=host.listen, command=command)
    cluster.start()
    assert exchange_messages(host.port, [encode_command(b"SET", b"depot", b"Hull")]) == b"+OK\r\n"
    if method == "restart":
        host.run("service", "restart", "redis")
    elif method == "reload":
        host.append_config('environment = ["DEPOT=Hull"]\n')
        host.run("config", "reload")
    else:
        host.stop(signal.Signals[method])
        host.start()
    host.wait_for_status(lambda _: len(host.read_events("service_started")) == 2)
    assert exchange_messages(host.port, [encode_command(b"GET", b"depot")]) == b"$4\r\nHull\r\n"
