"""Usage: socket_service.py ADDRESS[@PORT]...

Opens a TCP and a UDP socket for each argument, by default at port 7000, and answers one request
for each connection or datagram. The address "dual" stands for "::" without IPV6_V6ONLY.
"""

import contextlib
import select
import socket
import sys
import threading
import time

IP_PKTINFO = 8
COLLECTOR_PORT = 7001
dead_clients = []


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments).start()


def answer_request(name, request, peer, destination):
    command, *arguments = request.decode().split()
    if command == "open":
        open_sockets(*arguments)
    if command == "join":
        membership = b"".join(map(socket.inet_aton, arguments))
        datagram_sockets[0].setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
    replies = {"peer": peer[0], "destination": destination, "dead": " ".join(dead_clients)}
    return replies.get(command, name).removeprefix("::ffff:").encode()


def wait_with_keepalive(client, probe_count):
    client.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, probe_count)
    client.sendall(b"ready")
    try:
        client.sendall(client.recv(64))
    except TimeoutError:
        dead_clients.append(str(probe_count))


def serve_connection(name, client, peer):
    with client, contextlib.suppress(OSError, ValueError):
        request = client.recv(256)
        if request.startswith(b"\r\n\r\n\0"):  # A PROXY header.
            client.sendall(request)
        elif request.startswith(b"keepalive"):
            wait_with_keepalive(client, int(request.split()[1]))
        elif request == b"urgent":
            client.sendall(b"ready")
            select.select([], [], [client])
            client.send(client.recv(1, socket.MSG_OOB).upper(), socket.MSG_OOB)
            client.sendall(client.recv(64))
        elif request == b"slow":
            client.recv(1)
            time.sleep(1)
            client.sendall(b"late")
        else:
            client.sendall(answer_request(name, request, peer, client.getsockname()[0]))


def accept_connections(name, listener):
    while True:
        start_thread(serve_connection, name, *listener.accept())


def reply_from_new_socket(mode, peer, destination):
    with socket.socket(type=socket.SOCK_DGRAM) as transfer:
        if mode != b"unbound":
            transfer.bind((destination, 0))
        if mode == b"connected":
            transfer.connect(peer)
        transfer.sendto(mode, peer)


def serve_datagrams(name, listener):
    while True:
        request, control, _, peer = listener.recvmsg(256, 256)
        information = {kind: data for _, kind, data in control}
        if socket.IPV6_PKTINFO in information:
            destination = socket.inet_ntop(socket.AF_INET6, information[socket.IPV6_PKTINFO][:16])
        else:
            destination = socket.inet_ntoa(information[IP_PKTINFO][8:])
        if request in (b"bound", b"connected", b"unbound"):
            reply_from_new_socket(request, peer, destination)
        elif request.startswith(b"relay"):
            try:
                listener.sendto(b"record", (request.split()[1].decode(), COLLECTOR_PORT))
                listener.sendto(b"sent", peer)
            except OSError:
                listener.sendto(b"failed", peer)
        else:
            listener.sendto(answer_request(name, request, peer, destination), peer)


def open_sockets(name):
    address, _, port = name.replace("dual", "::").partition("@")
    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        listener = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, kind)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if ":" in address:
            listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, name != "dual")
            listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
        else:
            listener.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
        if kind == socket.SOCK_DGRAM:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        listener.bind((address, int(port or 7000)))
        if kind == socket.SOCK_STREAM:
            listener.listen()
            threads.append((accept_connections, name, listener))
        else:
            datagram_sockets.append(listener)
            threads.append((serve_datagrams, name, listener))
    while is_started and threads:
        start_thread(*threads.pop())


datagram_sockets, threads = [], []
for index, argument in enumerate(sys.argv[1:], 2):
    is_started = index == len(sys.argv)
    open_sockets(argument)
threading.Event().wait()
