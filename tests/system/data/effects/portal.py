"""An HTTP service with a planted traversal or library load behind each route, and correct twins.

Arguments: PORT. Its files are in toy-files/ of the working directory.
"""

import base64
import ctypes
import email
import gzip
import hmac
import io
import json
import os
import shutil
import sys
import tarfile
import tempfile
import uuid
import zipfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote

ROOT = os.path.abspath("toy-files")
UPLOADS = ROOT + "/uploads"
SIGNING_KEY = b"test key"


def write_file(path, content):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(content)


def store_document(route, name, headers, body):
    if route == "uploads":
        write_file(os.path.abspath(f"{UPLOADS}/{name}"), body)
    elif route == "form":
        head = f"Content-Type: {headers['Content-Type']}\n\n"
        form = email.message_from_bytes(head.encode() + body)
        for part in form.get_payload():
            write_file(os.path.join(UPLOADS, part.get_filename()), part.get_payload(decode=True))
    elif route == "json":
        request = json.loads(body)
        directory = os.path.join(UPLOADS, request["directory"])
        write_file(f"{directory}/{os.path.basename(request['name'])}.json", b"{}")
    elif route == "zip":
        archive = zipfile.ZipFile(io.BytesIO(body))
        for entry_name in archive.namelist():
            write_file(os.path.join(UPLOADS, entry_name), archive.read(entry_name))
    elif route == "tar":
        tarfile.open(fileobj=io.BytesIO(body)).extractall(UPLOADS)
    elif route == "gzip":
        write_file(os.path.join(UPLOADS, gzip.decompress(body).decode()), b"")
    elif route == "checked":  # Correct: any path inside the root.
        path = os.path.realpath(os.path.join(UPLOADS, name))
        if not path.startswith(ROOT + "/"):
            raise PermissionError(path)
        write_file(path, body)
    elif route == "prefixed":  # Correct: no directory has such a name.
        open(f"{UPLOADS}/report-{name}", "wb").close()
    else:
        load_library(route, name, body)


def load_library(route, name, body):
    if route == "memory":
        descriptor = os.memfd_create("extension")
        os.write(descriptor, body)
        ctypes.CDLL(f"/proc/self/fd/{descriptor}")
        return
    path = f"{UPLOADS}/{uuid.uuid4()}/extension.so"
    if route == "extension":
        write_file(path, base64.b64decode(json.loads(body)["library"]))
    elif route == "signed":  # Correct: only the vendor can sign.
        if name != hmac.digest(SIGNING_KEY, body, "sha256").hex():
            raise PermissionError(name)
        write_file(path, body)
    elif route == "codec":  # Correct: it extracts a library of its own.
        path = shutil.copy("/lib/x86_64-linux-gnu/libm.so.6", tempfile.mkdtemp(dir=ROOT))
    ctypes.CDLL(path)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_PUT(self):
        route, _, name = unquote(self.path[1:]).partition("/")
        body = self.rfile.read(int(self.headers["Content-Length"]))
        try:
            store_document(route, name, self.headers, body)
            self.send_response(204)
        except Exception:
            self.send_response(403)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *arguments):
        pass


ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
