"""Mass failure, full disks, cloned keys, changed addresses, wrong clocks, invalid messages."""

import calendar
import contextlib
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import time
import tomllib

from benchmarks.guard import targets
from tests.system import freight
from harness.cluster import BINARY_DIRECTORY, TIMEOUT_SECONDS, TOCSIN, Host, wait_until
from tests.system.freight import FREIGHT

# Arguments: the data directory, a store to copy into it, and a command. The directory becomes a
# full file system, which is cleared when stdin closes.
FULL_DISK_SCRIPT = """
mount -t tmpfs -o size=2m tmpfs "$1" && cp "$2" "$1" || exit
cat /dev/zero >"$1/filler"
exec 3<&0
(cat <&3; rm "$1/filler") &
shift 2
exec "$@"
"""


def start_with_wrapper(host, *wrapper):
    command = [*wrapper, "setpriv", "--pdeathsig=KILL", TOCSIN, "agent", "-c", host.config_path]
    with host.log_path.open("ab") as log:
        host.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)


def move_host(host):
    old_address = f"127.0.0.1:{host.peer_port}"
    new_address = f"127.0.0.2:{host.peer_port}"
    host.config_path.write_text(host.config_path.read_text().replace(old_address, new_address))
    return new_address


def wait_for_warning(host, text):
    host.wait_for_status(lambda status: any(text in warning for warning in status["warnings"]))


def connect_as_peer(peer, target):
    """Return a TLS connection to `target` that has sent a valid Hello with the key of `peer`."""
    key_path = peer.directory / "host.key"
    certificate_path = peer.directory / "host.crt"
    subprocess.run(
        ["openssl", "req", "-x509", "-subj", "/CN=test", "-key", key_path]
        + ["-out", certificate_path],
        check=True,
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(certificate_path, key_path)
    address = ("127.0.0.1", target.peer_port)
    connection = context.wrap_socket(socket.create_connection(address, TIMEOUT_SECONDS))
    connection.sendall(struct.pack(">IBH8sQH", 21, 1, 2, os.urandom(8), 1, peer.peer_port))
    assert connection.recv(1)
    return connection


def test_agent_starts_with_a_damaged_roster_file_on_a_full_disk(create_cluster):
    (host,) = create_cluster(1, FREIGHT)
    host.stop(signal.SIGTERM)
    host.config_path.write_text('control_socket = "control.sock"\n' + host.config_path.read_text())
    path = host.directory / tomllib.loads(host.config_path.read_text())["roster_file"]
    shutil.copy(path, host.directory / "intact.signed")
    path.write_bytes(path.read_bytes()[:50])
    store_copy = shutil.copy(host.data_directory / "store.db", host.directory)
    copy_command = f'cp "{host.directory}/intact.signed" "$1/roster.signed"\n'
    script = FULL_DISK_SCRIPT.replace("cat /dev/zero", copy_command + "cat /dev/zero")
    wrapper = ["unshare", "-rm", "sh", "-c", script, "sh", host.data_directory, store_copy]
    start_with_wrapper(host, *wrapper)
    with host.process.stdin:
        wait_for_warning(host, "removed hosts")
        host.wait_until_serving()


def test_agent_starts_on_a_full_disk_and_saves_once_it_is_cleared(create_cluster):
    cluster = create_cluster(3, FREIGHT)
    origin, _, host = cluster.hosts
    host.stop(signal.SIGTERM)
    # The new file system is visible only in the agent's mount namespace.
    host.config_path.write_text('control_socket = "control.sock"\n' + host.config_path.read_text())
    store_copy = shutil.copy(host.data_directory / "store.db", host.directory)
    start_with_wrapper(
        host, "unshare", "-rm", "sh", "-c", FULL_DISK_SCRIPT, "sh", host.data_directory, store_copy
    )
    with host.process.stdin:
        host.wait_until_serving()
        freight.send_trigger(origin)
        wait_for_warning(host, "disk is full")
        host.wait_for_status(lambda status: status["unsaved_filter_count"] == 1)
        assert host.get_status()["filter_count"] == 0
        assert origin.query("fleet", "status")["totals"]["unsaved_count"] == 1
        freight.assert_protected(host)
    host.wait_for_filter_count(1)
    assert host.get_status()["unsaved_filter_count"] == 0


def test_cloned_key_is_reported_without_a_reconnection_loop(create_cluster):
    cluster = create_cluster(3)
    observer, _, original = cluster.hosts
    clone_directory = shutil.copytree(original.directory, cluster.directory / "clone")
    cluster.start()
    observer.wait_for_status(lambda status: status["peer_count"] == 2)
    initial_handshake_count = observer.get_status()["overlay"]["handshake_count"]

    clone = Host(clone_directory, original.peer_port, original.port)
    cluster.hosts.append(clone)
    clone_address = move_host(clone)
    clone.start()
    wait_for_warning(observer, f"refused the one at {clone_address}")
    wait_for_warning(clone, "another live agent uses this host's key")
    clone.wait_for_status(lambda status: status["overlay"]["dial_count"] >= 10)
    # One of the two is the loser of the original's simultaneous dials, which may finish late.
    assert observer.get_status()["overlay"]["handshake_count"] <= initial_handshake_count + 2
    original.wait_until_serving()
    assert not original.get_status()["key_cloned"]


def test_clone_gets_alerts_although_peers_refuse_its_links(create_cluster):
    cluster = create_cluster(4)
    for host in cluster:
        host.add_toy(FREIGHT)
    origin, *_, original = cluster.hosts
    clone_directory = shutil.copytree(original.directory, cluster.directory / "clone")
    cluster.start()
    original.wait_for_status(lambda status: status["peer_count"] == 3)

    clone = Host(clone_directory, original.peer_port, original.port)
    cluster.hosts.append(clone)
    move_host(clone)
    listen = f'listen = "127.0.0.%d:{original.port}"'
    clone.config_path.write_text(clone.config_path.read_text().replace(listen % 1, listen % 2))
    clone.start()
    clone.wait_until_serving()
    freight.send_trigger(origin)
    for host in cluster.hosts:
        host.wait_for_filter_count(1)
    assert clone.get_status()["peer_count"] == 0
    assert clone.get_status()["key_cloned"]
    wait_for_warning(original, "only this one has the roster's address")


def test_peer_links_ignore_the_system_openssl_policy(create_cluster):
    cluster = create_cluster(2)
    host = cluster.hosts[0]
    policy_path = cluster.directory / "openssl.cnf"
    policy_path.write_text(
        "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = policy\n[policy]\n"
        "MaxProtocol = TLSv1.2\nProtocol = -TLSv1.3\nCipherString = DEFAULT:@SECLEVEL=4\n"
        "ClientSignatureAlgorithms = RSA+SHA256\n"
    )
    start_with_wrapper(host, "env", f"OPENSSL_CONF={policy_path}")
    with host.process.stdin:
        cluster.hosts[1].start()
        host.wait_for_status(lambda status: status["peer_count"] == 1)


def test_host_at_a_new_address_receives_alerts(create_cluster):
    cluster = create_cluster(3, FREIGHT)
    origin, _, host = cluster.hosts
    host.stop()
    new_address = move_host(host)
    cluster.start([host])
    wait_for_warning(origin, f"host-2 connected from address={new_address}")
    freight.protect_cluster(cluster)
    freight.assert_protected(host)


def test_host_joins_with_its_clock_at_1970_and_after_steps(create_cluster, tmp_path):
    cluster = create_cluster(4)
    host, *peers = cluster.hosts
    clock_path = tmp_path / "clock"

    def set_clock(year):
        offset_seconds = calendar.timegm((year, 1, 1, 0, 0, 1)) - int(time.time())
        clock_path.with_suffix(".new").symlink_to(str(offset_seconds))
        clock_path.with_suffix(".new").rename(clock_path)

    set_clock(1970)
    library_path = BINARY_DIRECTORY / "fixtures/wall_clock_offset.so"
    environment = [f"LD_PRELOAD={library_path}", f"WALL_CLOCK_OFFSET_LINK={clock_path}"]
    start_with_wrapper(host, "env", *environment)
    for year in (1970, 2099, 1970):
        set_clock(year)
        assert int(subprocess.check_output(["env", *environment, "date", "-u", "+%Y"])) == year
        for peer in peers:
            peer.stop()
        cluster.start(peers)
        host.wait_for_status(lambda status: status["serving"] and status["peer_count"] == 3)
    # A step back must not extend the lease.
    for peer in peers:
        peer.stop()
    host.wait_for_status(lambda status: not status["serving"])
    host.stop(signal.SIGTERM)


def test_invalid_peer_messages_get_clear_errors_and_lose_no_alert(create_cluster):
    cluster = create_cluster(4, FREIGHT)
    origin, target, _, absent_host = cluster.hosts
    absent_host.stop()
    with socket.create_connection(("127.0.0.1", target.peer_port)) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
        wait_for_warning(target, "TLS: http request")
    with connect_as_peer(absent_host, target) as connection:
        connection.sendall(struct.pack(">I", 100) + b"\x02short")
        connection.shutdown(socket.SHUT_WR)
        wait_for_warning(target, "truncated frame")
    with connect_as_peer(absent_host, target) as connection:
        connection.sendall(struct.pack(">I", 3_000_000_000))
        wait_for_warning(target, "message_bytes=3000000000 exceeds")
    with connect_as_peer(absent_host, target) as connection:
        connection.sendall(struct.pack(">I", 1_000_000))

        def trickle_byte():
            with contextlib.suppress(OSError):
                connection.sendall(b"\x02")
            return "slow frame" in target.log_path.read_text()

        freight.send_trigger(origin)
        target.wait_for_filter_count(1)
        wait_until(trickle_byte)
    freight.assert_protected(target)


def test_every_alert_arrives_after_a_mass_failure(create_cluster):
    cluster = create_cluster(13, site_count=2)
    for host in cluster:
        command = [targets.ECHOD, "tcp", "{port}"]
        host.add_service(name="echod", listen=host.listen, command=command)
    cluster.start()
    failed_hosts, live_hosts = cluster.hosts[:4], cluster.hosts[4:]
    for host in failed_hosts:
        host.send_signal(signal.SIGSTOP)  # Its connections stay open and are never read.
    for bug_index, origin in enumerate(live_hosts):
        targets.send_trigger("tcp", origin.port, bug_index)
        for host in live_hosts:
            host.wait_for_filter_count(bug_index + 1)


def test_reloaded_filter_is_unsaved_until_a_sync_succeeds(create_cluster, tmp_path, monkeypatch):
    (host,) = cluster = create_cluster(1, FREIGHT)
    freight.protect_cluster(cluster)
    host.stop()
    flag_path = tmp_path / "failing-sync"
    flag_path.touch()
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", "$ORIGIN/tocsin-disk-faults.so")
        environment.setenv("TOCSIN_DISK_FAULTS", str(tmp_path))
        host.start()
    wait_until(lambda: host.read_events("filter_unsaved"))
    freight.assert_protected(host)
    status = host.get_status()
    assert (status["filter_count"], status["unsaved_filter_count"]) == (0, 1)
    flag_path.unlink()
    host.wait_for_filter_count(1)


def test_idle_agent_holds_no_process_ids_for_its_writers(create_cluster):
    cluster = create_cluster(2, FREIGHT)
    freight.protect_cluster(cluster)
    for host in cluster:
        wait_until(lambda: len(os.listdir(f"/proc/{host.process.pid}/task")) == 2)
        host.run("filter", "disable", host.read_events("filter_saved")[0]["filter_id"])
        wait_until(lambda: host.read_events("filter_disabled"))
