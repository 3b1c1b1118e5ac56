"""A disabled filter exempts only its own bug."""

import contextlib
import socket
from random import Random

import pytest

from tests.promises import witness
from harness.cluster import TIMEOUT_SECONDS, TOY_DIRECTORY
from toys import client, load_toys
from toys.freight.traffic import encode_frame


def exchange_messages(host, messages):
    """Return what the toy echoes, which is the input that reached it."""
    with socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS) as connection:
        echo, sent_bytes = b"", 0
        with contextlib.suppress(ConnectionResetError):  # Shed input ends with a reset.
            for message in messages:
                connection.sendall(message)
                sent_bytes += len(message)
                while len(echo) < sent_bytes and (part := connection.recv(sent_bytes - len(echo))):
                    echo += part
        return echo


def count_refused_inputs(host):
    status = host.get_service_status()["guard"]
    return status["blocked_count"] + status["shed_count"]


@pytest.mark.parametrize(
    "framing, is_pipelined",
    [
        ("length-prefixed", False),
        ("length-prefixed", True),
        ("stream", False),
    ],
)
def test_blocks_a_trigger_after_one_of_a_disabled_filter(create_cluster, framing, is_pipelined):
    cluster = create_cluster(1)
    (host,) = cluster
    command = [str(TOY_DIRECTORY / "witnessd"), "{port}", "single"]
    host.add_service(
        name="witness", listen=host.listen, command=command, framing=framing, shadow_share=0.0
    )
    cluster.start()
    generator = Random(1)
    enforced = encode_frame(witness.build_trigger_payload(generator, 0))
    # It is an exploit in a replica, and harmless in the live service once S has set the flag.
    exempt = encode_frame(b"U" + witness.build_trigger_payload(generator, 1))
    for filter_count, trigger in enumerate([enforced, exempt], 1):
        exchange_messages(host, [trigger])
        host.wait_for_status(lambda status: status["filter_count"] == filter_count)
    (entry,) = (e for e in host.query("filter", "list") if witness.get_bug_index(e["site"]) == 1)
    host.run("filter", "disable", entry["id"], "--for", "1h")
    exchange_messages(host, [encode_frame(b"SE")])

    messages = [exempt + enforced] if is_pipelined else [exempt, enforced]
    previous_count = count_refused_inputs(host)
    assert exchange_messages(host, messages) == exempt
    assert count_refused_inputs(host) == previous_count + 1  # The guard has ended the connection.
    assert not host.read_events("filter_bypassed")


def test_blocks_a_trigger_that_shares_a_frame_with_one_of_a_disabled_filter(create_cluster):
    toys = [load_toys()[name] for name in ["freight", "freight-manifest"]]
    (host,) = create_cluster(1, toys[0], framing="stream")
    filter_ids = []
    for toy in toys:
        client.run_session(toy, host.port, toy.build_trigger())
        host.wait_for_filter_count(len(filter_ids) + 1)
        host.wait_until_serving()
        filter_ids += [e["id"] for e in host.query("filter", "list") if e["id"] not in filter_ids]
    host.run("filter", "disable", filter_ids[0], "--for", "1h")
    evidence = client.read_bug_evidence(toys[0], host.port)

    frame = b"".join(message for toy in toys for message in toy.build_trigger().get_messages())
    assert exchange_messages(host, [frame]) == b""
    assert evidence is not None and client.read_bug_evidence(toys[0], host.port) == evidence
