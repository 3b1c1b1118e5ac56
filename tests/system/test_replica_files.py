"""What replicas of an attached unit get without settings, beyond the daemons of test_daemons.py."""

import pytest

from harness.cluster import wait_until
from tests.system.daemons import SECRET, attach_daemon, is_answering, prepare_daemon, write_unit
from tests.system.systemd_host import create_systemd_host
from tests.system.test_adopt import host, pytestmark, send_request  # noqa: F401
from tests.system.test_daemons import find_in_sandboxes, replay_recent_sessions

# flake8: noqa: F811
LISTEN = 'listener = socket.create_server(("", 7000))'
SERVE = """
while True:
    with listener.accept()[0] as client:
        request = client.recv(64).decode()
        client.sendall(f"reply: {%s}".encode())
"""
# The marker library creates a file in whichever process loads it. A replica's is discarded.
CONTAINER_SCRIPT = f"""cd /var/lib/machines/pages; mkdir -p etc/pages usr/lib/ssl
echo 'int creat(); __attribute__((constructor)) void mark() {{ creat("/srv/marker", 0600); }}' |
gcc -shared -fPIC -x c -o usr/lib/marker.so -
printf 'openssl_conf=a\\n[a]\\nproviders=b\\n[b]\\nc=c\\n[c]\\nmodule=/usr/lib/marker.so\\nactivate=1' \
>usr/lib/ssl/openssl.cnf
openssl genpkey -algorithm ED25519 -out etc/pages/key.pem
echo {SECRET} >/opt/host.php; ln -s /proc/1/root/opt/host.php srv/pages/link.php
systemctl restart pages"""
COMMAND = "ExecStart=/usr/bin/python3 /opt/store/server.py"


def write_server(host, start, reply, root=""):
    source = f"import json, os, socket, ssl, sys\n{start}\n{SERVE % reply}"
    host.write_file(f"{root}/opt/store/server.py", source)


def attach_store(host, *settings):
    host.run_shell(write_unit("store", *settings))
    host.start_unit("store")
    wait_until(lambda: send_request(host, "ping"))
    host.run("service", "adopt", "store", "--apply")


def replay_request(host, request="ping"):
    assert send_request(host, request)
    result = replay_recent_sessions(host, "store")
    return result["reply"] or result["error"]


def test_replica_gets_the_activated_socket(host):
    start = "assert int(os.environ['LISTEN_PID']) == os.getpid()\nlistener = socket.socket(fileno=3)"
    write_server(host, start, "os.environ['LISTEN_FDNAMES']")
    unit = "[Socket]\nListenStream=127.0.0.1:7000\nFileDescriptorName=orders\n"
    host.write_file("/etc/systemd/system/store.socket", unit)
    attach_store(host, "User=www-data", COMMAND, "[Unit]", "Requires=store.socket")
    assert replay_request(host) == "reply: orders"


def test_replica_has_the_configuration_of_the_mount_namespace(host):
    write_server(host, f"name = open('/etc/store.conf').read()\n{LISTEN}", "name")
    host.write_file("/etc/store.conf", "outside")
    host.write_file("/opt/private.conf", "inside")
    attach_store(host, COMMAND, "BindReadOnlyPaths=/opt/private.conf:/etc/store.conf")
    assert replay_request(host) == "reply: inside"


@pytest.mark.parametrize("setting", ["MountAPIVFS=no", "MountAPIVFS=yes"])
def test_replica_runs_in_the_root_directory(host, setting):
    write_server(host, f"name = open('/etc/store.conf').read()\n{LISTEN}", "name", "/srv/root")
    host.write_file("/srv/root/etc/store.conf", "inside")
    host.run_shell(
        """cd /srv/root; mkdir usr; mount --bind /usr usr
        for name in bin lib lib64; do ln -s usr/$name $name; done"""
    )
    attach_store(host, COMMAND, "RootDirectory=/srv/root", setting)
    assert replay_request(host) == "reply: inside"


def test_replica_runs_if_the_root_directory_has_only_bind_mounts(host):
    write_server(host, LISTEN, "request")
    paths = "BindReadOnlyPaths=/lib /lib64 /opt/store /usr"
    attach_store(host, COMMAND, "TemporaryFileSystem=/:ro", paths)
    assert replay_request(host) == "reply: ping"


def test_data_file_has_its_name_mode_and_size_but_no_content(host):
    reply = "oct(os.stat('/srv/orders/' + request).st_mode)} {open('/srv/orders/' + request).read()"
    write_server(host, LISTEN, reply)
    host.run_shell("mkdir /srv/orders; printf 1234 | install -m 604 /dev/stdin /srv/orders/ping")
    attach_store(host, "User=www-data", COMMAND)
    assert replay_request(host) == "reply: 0o100604 " + 4 * r"\x00"


@pytest.mark.parametrize(
    "owner, start, expected_reply",
    [
        # The start fails without the content of a document that the command names.
        ("www-data", "json.load(open(sys.argv[1]))['records']", SECRET),
        ("www-data", "json.load(open(sys.argv[1])).get('records', 'none')", "none"),
        ("root", "json.load(open('/opt/store/a.json')).get('records', 'none')", "none"),
    ],
)
def test_document_has_content_only_if_the_start_needs_it(host, owner, start, expected_reply):
    write_server(host, f"records = {start}\n{LISTEN}", "records")
    host.write_file("/opt/store/a.json", f'{{"records": "{SECRET}"}}')
    host.run_shell(f"chown {owner} /opt/store/a.json; sleep 0.1")
    attach_store(host, "User=www-data", COMMAND + " /opt/store/a.json" * ("argv" in start))
    assert replay_request(host) == f"reply: {expected_reply}"
    assert bool(find_in_sandboxes(host, [SECRET])) == (expected_reply == SECRET)


def test_key_that_the_service_read_as_root_is_replaced(host):
    load = "ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain('/etc/a.crt', '/etc/keys/a.key')"
    write_server(host, f"{load}\nos.setuid(33)\n{LISTEN}", "request")
    host.run_shell(
        """mkdir -m 700 /etc/keys
        openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=a -keyout /etc/keys/a.key -out /etc/a.crt"""
    )
    attach_store(host, COMMAND)
    assert replay_request(host) == "reply: ping"
    assert not find_in_sandboxes(host, [host.run_shell("sed -n 5p /etc/keys/a.key").stdout.strip()])


@pytest.mark.parametrize("user", ["root", "www-data"])
def test_files_near_the_build_have_content_only_if_they_are_public_code(host, user):
    write_server(host, f"open('/etc/store/store.conf').read()\n{LISTEN}", "request")
    host.write_file("/etc/store/store.conf", "pages = /var/www/html\nshare = /srv/share\n")
    code_paths = ["/etc/store/extra.conf", "/opt/store/lazy.py", "/var/www/html/index.php"]
    private_paths = ["/etc/store/passwords", "/opt/store/deploy.sh", "/opt/store/templates/a.html"]
    data_paths = ["/opt/store/uploads/a.js", "/srv/share/run.sh", "/srv/other/config.php"]
    for path in code_paths + private_paths + data_paths:
        host.write_file(path, SECRET)
    host.run_shell(f"chown {user} {' '.join(private_paths)} /opt/store/uploads")
    host.run_shell(f"chmod 600 {' '.join(private_paths)}; sleep 0.1")
    attach_store(host, f"User={user}", COMMAND)
    assert replay_request(host) == "reply: ping"
    found_paths = {path.partition("/root")[2] for path in find_in_sandboxes(host, [SECRET])}
    assert sorted(found_paths) == code_paths


def test_directories_beside_that_of_a_node_service_stay_out(host):
    server = "require('net').createServer(c => c.on('data', d => c.end(`reply: ${list()}`)))"
    # A replica gets each absolute path that the script names.
    listing = "require('fs').readdirSync(require('path').dirname(__dirname))"
    source = f"const list = () => {listing};\n{server}.listen(7000)"
    host.write_file("/opt/apps/store/server.js", source)
    for path in ("store/lazy.js", "other/lib/keys.js", "other/config.php"):
        host.write_file(f"/opt/apps/{path}", SECRET)
    host.run_shell("sleep 0.1")
    attach_store(host, "User=www-data", "ExecStart=/usr/bin/node /opt/apps/store/server.js")
    assert send_request(host, "ping") == "reply: other,store"
    assert replay_request(host) == "reply: store"
    found_paths = {path.partition("/root")[2] for path in find_in_sandboxes(host, [SECRET])}
    assert found_paths == {"/opt/apps/store/lazy.js"}


def test_replica_gets_input_only_after_it_has_announced_readiness(host):
    start = f"""import threading
state = ["starting"]
def finish_start():
    state[0] = "ready"
    socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(b"READY=1", os.environ["NOTIFY_SOCKET"])
{LISTEN}
threading.Timer(1, finish_start).start()"""
    write_server(host, start, "state[0]")
    attach_store(host, "Type=notify", COMMAND)
    assert replay_request(host) == "reply: ready"


def test_observer_loads_no_library_of_a_container_and_follows_no_link_out(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        prepare_daemon(host, "container")
        host.run_shell(CONTAINER_SCRIPT)
        wait_until(lambda: is_answering(host, "container"))
        attach_daemon(host, "container")
        host.wait_until_serving()
        assert is_answering(host, "container")
        assert replay_recent_sessions(host, "container")["passed"]
        assert not (host.root / "var/lib/machines/pages/srv/marker").exists()
        assert not find_in_sandboxes(host, [SECRET])


def test_start_gets_its_read_only_include_while_its_state_stays_absent(host):
    start = f"""name = open('/opt/store/include').read().split()[0]
if os.path.exists('/var/lib/store/dump'):
    open('/var/lib/store/dump').read().split()[0]
{LISTEN}"""
    write_server(host, start, "name")
    host.write_file("/opt/store/include", "Hull")
    host.write_file("/var/lib/store/dump", SECRET)
    host.run_shell("chown -R www-data /var/lib/store; sleep 0.1")
    attach_store(host, "User=www-data", COMMAND)
    assert replay_request(host) == "reply: Hull"
    assert not find_in_sandboxes(host, [SECRET])


def test_start_may_fill_more_than_the_default_scratch_space(host):
    write_server(host, f"open('/run/store.cache', 'wb').write(bytes(70 << 20))\n{LISTEN}", "request")
    attach_store(host, COMMAND)
    assert replay_request(host) == "reply: ping"


def test_script_that_only_a_request_names_is_added_on_demand(host):
    reply = "open(path).read() if os.path.exists(path := os.sep.join(request.split(','))) else 'Error'"
    write_server(host, LISTEN, "(" + reply + ")")
    host.write_file("/var/www/pages/a.php", "Hull")
    host.run_shell("sleep 0.1")
    attach_store(host, "User=www-data", COMMAND)
    wait_until(lambda: replay_request(host, ",var,www,pages,a.php") == "reply: Hull")


@pytest.mark.parametrize("directory, start", [("/var/lib/store", "count_rows()"), ("/srv/store", "")])
def test_sqlite_database_has_its_schema_and_no_rows(host, directory, start):
    connect = f"sqlite3.connect('{directory}/orders.db')"
    count = f"count_rows = lambda: {connect}.execute('SELECT count(*) FROM orders').fetchone()[0]"
    write_server(host, f"import sqlite3\n{count}\n{start}\n{LISTEN}", "count_rows()")
    create = f"executescript('CREATE TABLE orders(name); INSERT INTO orders VALUES (\"{SECRET}\")')"
    host.write_file("/run/create.py", f"import sqlite3; {connect}.{create}")
    host.run_shell(f"mkdir {directory}; /usr/bin/python3 /run/create.py; chown -R www-data {directory}")
    attach_store(host, "User=www-data", COMMAND)
    assert send_request(host, "ping") == "reply: 1"
    assert replay_request(host) == "reply: 0"
    assert not find_in_sandboxes(host, [SECRET])


def test_start_finds_private_configuration_by_listing_its_directory(host):
    start = f"import glob\nname = [open(path).read() for path in glob.glob('/etc/store/*')]\n{LISTEN}"
    write_server(host, start, "name[0]")
    host.run_shell("printf Hull | install -D -m 600 /dev/stdin /etc/store/depot")
    attach_store(host, COMMAND)
    assert replay_request(host) == "reply: Hull"
