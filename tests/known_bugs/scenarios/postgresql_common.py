"""Two hosts with Debian's PostgreSQL and the toy extension."""

import contextlib
import subprocess
import time

from guard_common import TOY_DIRECTORY, create_cluster
from toys.postgresql_module import daemon


@contextlib.contextmanager
def start_hosts(schema="", **settings):
    """`schema` has one statement in each line, and is applied to the live data and to the seed."""
    statements = f"GRANT ALL ON SCHEMA public TO clerk\nSET ROLE clerk\n{schema}\n"
    with create_cluster(2) as cluster:
        for host in cluster:
            directory = cluster.directory.parent / host.directory.name
            directory.mkdir()
            directory.chmod(0o777)
            instance = daemon.create_instance(directory, TOY_DIRECTORY)
            host.add_service(listen=host.listen, **instance, **settings)
            command = [*daemon.USER_PREFIX, f"{daemon.PROGRAM_DIRECTORY}/postgres", "--single"]
            for name in ("seed", "data"):
                arguments = [*command, "-F", "-D", name, "postgres"]
                subprocess.check_output(arguments, cwd=directory, input=statements.encode())
        cluster.start()
        yield cluster.hosts


def raise_alert(origin, peer):
    daemon.send_trigger(origin.port)
    peer.wait_for_status(lambda status: status["services"][0]["covered_filter_count"])
    time.sleep(2)


def format_address(port):
    return f"postgresql://clerk:{daemon.PASSWORD}@127.0.0.1:{port}/postgres"
