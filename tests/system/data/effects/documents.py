"""documentsd (toys/services/documents/main.c) in Python. It normalises paths before it opens them.

Arguments: PORT [patched]
"""

import ctypes
import os
import socketserver
import sys
import tempfile
import time
from urllib.parse import unquote

ROOT = os.path.abspath("toy-files")
IS_PATCHED = sys.argv[2:] == ["patched"]
START_TIME = time.time_ns()
incidents = []


def resolve_name(directory_name, name, is_checked):
    """Planted bug: without is_checked, nothing keeps `name` inside its directory."""
    directory = os.path.join(ROOT, directory_name)
    path = os.path.normpath(os.path.join(directory, unquote(name)))
    is_outside = not path.startswith(directory + "/")
    if is_checked and is_outside:
        raise PermissionError(path)
    return path, is_outside


def write_file(path, data):
    with open(path, "wb") as file:
        file.write(bytes.fromhex(data))


def run_command(verb, name="", data=""):
    if verb in ("STORE", "DIRECT", "MOVE"):
        path, is_outside = resolve_name("uploads", name, IS_PATCHED)
        if verb == "MOVE":
            descriptor, temporary_path = tempfile.mkstemp(dir=ROOT + "/uploads")
            write_file(descriptor, data)
            os.replace(temporary_path, path)
        else:
            write_file(path, data)
    elif verb == "LOAD":
        path, is_outside = resolve_name("plugins", name + ".so", IS_PATCHED)
        ctypes.CDLL(path)
    else:
        is_outside = False
        if verb == "EXPORT":
            write_file(resolve_name("exports", name, True)[0], data)
        elif verb == "REPORT":
            os.makedirs(f"{ROOT}/reports/{int(name)}", exist_ok=True)
            write_file(f"{ROOT}/reports/{int(name)}/report.txt", "0a")
        elif verb == "READ":
            open(resolve_name("uploads", name, True)[0], "rb").close()
        else:
            ctypes.CDLL("libz.so.1")
    if is_outside:
        incidents.append(verb)


class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            verb, *arguments = line.decode("latin-1").split() or [""]
            reply = f"STATUS start={START_TIME} incidents={len(incidents)};"
            try:
                if verb != "STATUS":
                    run_command(verb.upper(), *arguments)
                    reply = "OK"
            except (OSError, ValueError, TypeError):
                reply = "ERROR"
            self.wfile.write(reply.encode() + b"\n")


socketserver.ThreadingTCPServer.allow_reuse_address = True
socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
