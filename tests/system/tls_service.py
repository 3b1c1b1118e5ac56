"""A TLS service that reports what it observes. Arguments: PORT CERTIFICATE KEY [OPTION...]

proxy expects a PROXY header, h2 supports only that protocol, and late accepts only after SIGUSR1.
sigpipe serves one client at a time, and ends when it writes to a connection that was reset.
tls13 refuses earlier versions, and one_cipher most of TLS 1.2. numbered counts the greetings.
"""

import contextlib
import hashlib
import itertools
import signal
import socket
import ssl
import sys
import threading
from pathlib import Path

port, certificate_path, key_path, *options = sys.argv[1:]
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(certificate_path, key_path)
context.set_alpn_protocols(["h2"] if "h2" in options else ["http/1.1", "h2"])
context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
context.sni_callback = lambda connection, name, _: setattr(connection, "requested_name", name)
if "tls13" in options:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
if "one_cipher" in options:
    context.set_ciphers("ECDHE-RSA-AES256-GCM-SHA384")
endings = []
greeting_numbers = itertools.count(1)


def answer_command(connection, reader, command, *arguments):
    if command == b"request":
        return f"{connection.requested_name} {connection.selected_alpn_protocol()}".encode()
    if command == b"echo":
        return reader.read(int(arguments[0]))
    if command == b"digest":
        return hashlib.sha256(Path(arguments[0].decode()).read_bytes()).hexdigest().encode()
    if command == b"end":
        try:
            endings.append(f"{arguments[0].decode()} close_notify after {len(reader.read())}")
        except OSError:
            endings.append(f"{arguments[0].decode()} truncated")
    return ",".join(sorted(endings)).encode()


def serve_client(plain_connection):
    header = b""
    while "proxy" in options and not header.endswith(b"\n"):
        header += plain_connection.recv(1) or b"\n"
    with (
        contextlib.suppress(OSError),
        context.wrap_socket(plain_connection, True, suppress_ragged_eofs=False) as connection,
        connection.makefile("rb") as reader,
    ):
        if "numbered" in options:
            connection.sendall(b"%d " % next(greeting_numbers))
        connection.sendall(b" ".join([b"hello", *header.split()[2:3]]) + b"\n")
        while (words := reader.readline().split()) and words != [b"quit"]:
            if words == [b"vanish"]:
                return
            reply = answer_command(connection, reader, *words)
            if words[0] != b"end":
                connection.sendall(reply + b"\n")
        connection.unwrap()


signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
listener = socket.create_server(("127.0.0.1", int(port)))
if "late" in options:
    signal.sigwait([signal.SIGUSR1])
while "sigpipe" in options:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    with listener.accept()[0] as connection:
        serve_client(connection.dup())
        connection.send(b"")
while True:
    threading.Thread(target=serve_client, args=[listener.accept()[0]]).start()
