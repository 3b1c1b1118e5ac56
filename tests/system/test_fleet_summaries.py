"""Summaries through collectors, which a roster of over 256 hosts uses."""

import contextlib
import csv
import json
import socket
import struct

from harness.cluster import run_tocsin, wait_until
from tests.system import freight
from tests.system.freight import FREIGHT
from tests.system.test_enrolment import read_inventory_rows, sign_inventory


def query_reports(host, is_summary):
    """Return the reports of the hosts that answered within 3 s."""
    request = {"command": "fleet_answers", "timeout": "3s", "is_summary": is_summary}
    body = json.dumps(request).encode()
    # The whole path can exceed the limit of a socket address.
    with contextlib.chdir(host.data_directory), socket.socket(socket.AF_UNIX) as connection:
        connection.connect("control.sock")
        connection.sendall(struct.pack(">I", len(body)) + body)
        with connection.makefile("rb") as stream:
            reply = json.loads(stream.read(struct.unpack(">I", stream.read(4))[0]))
    return [bytes.fromhex(row["report"]) for row in reply["result"]["answers"] if row["report"]]


def create_absent_rows(directory, port):
    """Return the rows of 255 hosts that are not installed. They share one reserved port."""
    run_tocsin("init", directory, "--hosts", 255)
    with (directory / "inventory.csv").open() as inventory:
        return [
            f"absent-{index},site-0,127.0.1.{index}:{port},{row['public_key']},no,no"
            for index, row in enumerate(csv.DictReader(inventory))
        ]


def test_collectors_deliver_summaries_without_the_details_of_a_full_report(create_cluster):
    cluster = create_cluster(5)
    hosts = cluster.hosts
    rows = create_absent_rows(cluster.directory / "absent", cluster.ports.reserve_ports())
    roster_path = sign_inventory(cluster, read_inventory_rows(cluster) + rows, 2)
    for host in hosts:
        host.add_toy(FREIGHT)
        host.run("roster", "apply", roster_path)
    cluster.start(hosts)
    for host in hosts:
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
    freight.send_trigger(hosts[1])
    for host in hosts:
        host.wait_for_filter_count()
    alert_id = bytes.fromhex(hosts[0].query("alert", "list")[0]["id"])

    def list_matches(is_summary):
        return [alert_id in report for report in query_reports(hosts[0], is_summary)]

    # A host that is asked directly, because no MAC was valid, sends its full report.
    wait_until(lambda: list_matches(is_summary=True) == [False] * 5)
    wait_until(lambda: list_matches(is_summary=False) == [True] * 5)
