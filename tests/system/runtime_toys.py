"""Shorthands for the toys `orders` and `quotes`, which a JVM, Python or Node runs."""

import contextlib
import functools
import http.server
import socket
import subprocess
import threading

from harness.cluster import TIMEOUT_SECONDS, TOY_DIRECTORY
from toys import load_toys

TOYS = {
    name: toy
    for name, toy in load_toys("toys.services").items()
    if name.startswith(("orders", "quotes"))
}
REPORT_SOURCE = """
public final class {name} implements OrderServer.Report {{
  public {name}() {{ {statement} }}
  @Override
  public String getTitle() {{ return "{name}"; }}
}}
"""


def send_line(host, line):
    """Return the reply on a connection of its own."""
    with socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(line.encode() + b"\n")
        return connection.makefile().readline().rstrip()


def compile_reports(output_directory):
    """Write two plug-ins of `orders`, as class files and as reports.jar."""
    output_directory.mkdir()
    statements = {"RemoteMarker": 'OrderServer.runMarker("");', "SalesReport": ""}
    for name, statement in statements.items():
        source = REPORT_SOURCE.format(name=name, statement=statement)
        (output_directory / f"{name}.java").write_text(source)
    for command in (
        ["javac", "-cp", TOY_DIRECTORY / "orders.jar", *(f"{name}.java" for name in statements)],
        ["jar", "cf", "reports.jar", *(f"{name}.class" for name in statements)],
    ):
        subprocess.run(command, cwd=output_directory, check=True)
    return output_directory


@contextlib.contextmanager
def serve_directory(directory):
    """Yield the URL of a loopback HTTP server."""
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=directory)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()
