"""Traffic and settings for one C library inside Node (HTTP and JSON) and inside a JVM (lines)."""

import shutil
from dataclasses import dataclass
from pathlib import Path
from random import Random

from toys.services import web
from toys.services.lines import LineToy
from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variable, Variation, compute_checksum

JAVA_PATH = Path(shutil.which("java") or "/usr/bin/java").resolve()
JAVA_OPTIONS = ["-Xmx256m", "-XX:ErrorFile=/dev/null", "-XX:-UsePerfData"]


def build_call(generator: Random, variation: Variation, path: bytes, text: bytes) -> list[Exchange]:
    fields = {"text": text.decode(), "symbology": "code128"}
    body = web.encode_compact_json({"code": compute_checksum(text)})
    response = (
        b"HTTP/1.1 200 OK\r\nDate: %b\r\nConnection: keep-alive\r\nKeep-Alive: timeout=120\r\n"
        b"Content-Length: %d\r\n\r\n%b" % (web.DATE.placeholder, len(body), body)
    )
    return [Exchange(web.encode_json_post(generator, variation, path, fields), response)]


@dataclass(frozen=True, kw_only=True)
class NodeToy(OverflowToy):
    framing: str = "http"
    status_request: bytes = web.STATUS_REQUEST
    variables: tuple[Variable, ...] = (web.DATE,)
    is_text: bool = True
    accepts_large_values: bool = True

    def list_files(self, toy_directory: Path, patched: bool) -> list[str]:
        return [f"{toy_directory}/barcodes.js", f"{self.get_path(toy_directory, patched)}.so"]

    def get_command(self, toy_directory: Path, patched: bool = False) -> list[str]:
        return ["node", *self.list_files(toy_directory, patched), *self.arguments]

    def get_replica_settings(self, toy_directory: Path, patched: bool) -> dict[str, object]:
        # Debian's build of Node loads some built-in modules from /usr/share/nodejs.
        shared_modules = map(str, Path("/usr/share").glob("nodejs"))
        return {"files": [*self.list_files(toy_directory, patched), *shared_modules]}

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_call(generator, variation, b"/encode", value)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return build_call(generator, Variation.FIELD_ORDER, b"/checksum", value)


class JvmToy(LineToy):
    def list_files(self, toy_directory: Path, patched: bool) -> list[str]:
        return [f"{toy_directory}/barcodes.jar", f"{self.get_path(toy_directory, patched)}.so"]

    def get_command(self, toy_directory: Path, patched: bool = False) -> list[str]:
        files = self.list_files(toy_directory, patched)
        return [str(JAVA_PATH), *JAVA_OPTIONS, "-jar", *files, *self.arguments]

    def get_replica_settings(self, toy_directory: Path, patched: bool) -> dict[str, object]:
        runtime_files = map(str, [JAVA_PATH.parents[1], *Path("/etc").glob("java-*-openjdk")])
        return {"files": [*self.list_files(toy_directory, patched), *runtime_files]}


NODE_TOY = NodeToy(name="barcodes-node", max_legal_bytes=80, control_offset=88)
JVM_TOY = JvmToy(name="barcodes-jvm", verb=b"ENCODE", max_legal_bytes=80, control_offset=88)
TOYS = list_builds(NODE_TOY, "barcodes-node") + list_builds(JVM_TOY, "barcodes-jvm")
