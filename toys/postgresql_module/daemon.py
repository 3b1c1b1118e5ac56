"""Debian's PostgreSQL with the toy extension: set-up, benign queries and inert triggers.

Clients use psql with a SCRAM login. Replicas have a cluster of their own, which needs no password.
"""

import base64
import os
import random
import shutil
import subprocess
from pathlib import Path

from toys.redis_module.commands import OVERFLOWING_TEXT, RETURN_ADDRESS_OFFSET
from toys.traffic import UNMAPPED_ADDRESS

PROGRAM_DIRECTORY = "/usr/lib/postgresql/15/bin"
PASSWORD = "toy-password"
# PostgreSQL refuses to run as root.
NOBODY_PREFIX = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
USER_PREFIX = NOBODY_PREFIX if os.geteuid() == 0 else []


def run_psql(port: int, *statements: str) -> str:
    address = f"postgresql://clerk:{PASSWORD}@127.0.0.1:{port}/postgres"
    command = [f"{PROGRAM_DIRECTORY}/psql", "-XAt", *(f"-c{text}" for text in statements), address]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    return (result.stdout + result.stderr).strip()


def create_instance(directory: Path, toy_directory: Path) -> dict[str, object]:
    """Return the service's settings. Every user must be able to write to `directory`."""

    def run_as_owner(*command: str, text: str = "") -> None:
        subprocess.check_output([*USER_PREFIX, *command], cwd=directory, input=text.encode())

    module = shutil.copy(toy_directory / "postgresql-parcel.so", directory)
    server = f"{PROGRAM_DIRECTORY}/postgres"
    options = ["--no-sync", "--username=postgres", "--auth=trust", "--no-locale", "--wal-segsize=1"]
    run_as_owner(f"{PROGRAM_DIRECTORY}/initdb", *options, "seed")
    schema = (
        f"CREATE FUNCTION parcel_label(bytea) RETURNS bigint AS '{module}' LANGUAGE C STRICT\n"
        "CREATE USER clerk\n"
        "UPDATE pg_database SET datistemplate = false\n"
        "DROP DATABASE template0\nDROP DATABASE template1\n"
    )
    run_as_owner(server, "--single", "-F", "-D", "seed", "postgres", text=schema)
    run_as_owner("cp", "-a", "seed", "data")
    statement = f"ALTER USER clerk PASSWORD '{PASSWORD}'"
    run_as_owner(server, "--single", "-F", "-D", "data", "postgres", text=statement)
    (directory / "data/pg_hba.conf").write_text("host all all 127.0.0.0/8 scram-sha-256\n")
    options = ["-F", "-k", "", "-p", "{port}", f"--shared_preload_libraries={module}"]
    seed = {"source": str(directory / "seed"), "destination": str(directory / "data")}
    return {
        "name": "postgresql",
        "command": [*USER_PREFIX, server, "-D", seed["destination"], *options],
        "working_directory": str(directory),
        "replica": {"skip_wrappers": True, "seed_data": [seed], "authentication_prefix": "p"},
    }


def request_checksum(port: int, text: bytes) -> str:
    return run_psql(port, f"SELECT parcel_label('\\x{text.hex()}')")


def send_trigger(port: int) -> None:
    request_checksum(port, OVERFLOWING_TEXT)


def send_variants(port: int, seed: int) -> None:
    text = random.Random(seed).randbytes(RETURN_ADDRESS_OFFSET) + UNMAPPED_ADDRESS
    value = f"decode('{base64.b64encode(text).decode()}', 'base64')"
    request_checksum(port, text)
    run_psql(port, f"SELECT parcel_label({value})")
    run_psql(port, "SELECT parcel_label(repeat('A', 200)::bytea)")
    run_psql(port, "PREPARE label AS SELECT parcel_label($1)", f"EXECUTE label({value})")
    run_psql(port, f"SELECT {value} AS text INTO TEMP texts; SELECT parcel_label(text) FROM texts")
