"""Values of a reply that may be a handle, or else a length."""

import contextlib
from random import Random

from harness.cluster import TOY_DIRECTORY
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import compile_toy, open_connection
from tests.system.test_proofs import SOURCE_DIRECTORY
from tests.system.test_replica_fidelity import assert_blocked_count
from toys.redis_module import commands

OVERFLOW = b"A" * 72 + b"BBBBBB\0\0" * 4  # Unmapped addresses.


def exchange_message(connection, request):
    """Return the reply, which is empty if the connection has ended."""
    with contextlib.suppress(ConnectionError):
        connection.sendall(request)
        return connection.recv(65536)
    return b""


def test_exploit_behind_a_handle_that_grows_with_its_reply_gives_an_alert(create_cluster, tmp_path):
    program_path = compile_toy(str(SOURCE_DIRECTORY / "member_list.c"), tmp_path, "-fno-builtin")
    cluster = create_cluster(2)
    for host in cluster:
        host.add_service(name="toy", listen=host.listen, command=[program_path, "{port}"])
    cluster.start()
    origin, host = cluster.hosts
    wait_for_service(origin, lambda status: status["can_verify"])

    def post_text(text, source_address):
        with open_connection(origin.port, source_address) as connection:
            handle = exchange_message(connection, b"\1\0\0\0name")[4:8]
            return exchange_message(connection, b"\2\0\0\0" + handle + text)

    for _ in range(4):
        assert post_text(b"hello", "127.0.0.1")
    post_text(OVERFLOW, "127.9.9.9")
    host.wait_for_filter_count()


def test_variants_on_pooled_redis_connections_with_binary_values_are_blocked(create_cluster):
    """The live server has values that a replica lacks, so lengths in replies resemble handles."""
    origin, host = cluster = create_cluster(2)
    for member in cluster:
        member.add_service(
            **commands.get_service_settings(TOY_DIRECTORY, member.listen), skip_screening="never"
        )
    cluster.start()
    generator = Random(1)

    def send_command(connection, *words):
        return exchange_message(connection, commands.encode_command(*words))

    with open_connection(host.port) as connection:
        for index in range(50):
            assert send_command(connection, b"SET", b"k%d" % index, generator.randbytes(2 * index))
    wait_for_service(origin, lambda status: status["can_verify"])
    commands.exchange_messages(origin.port, [commands.TRIGGER])
    wait_for_coverage(host)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(host.port)) for _ in range(8)]
        for connection in connections * 100:
            index = generator.randrange(50)
            key, value = b"k%d" % index, generator.randbytes(index)
            words = generator.choice([(b"GET", key), (b"SET", key, value)])
            assert send_command(connection, *words)
        for connection in connections:
            assert not send_command(connection, b"PARCEL.LABEL", commands.OVERFLOWING_TEXT)
    assert_blocked_count(host, len(connections))
