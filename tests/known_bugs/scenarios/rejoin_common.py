"""A toy with an overwritten function pointer, for the scripts that need a trigger without a crash."""

import zlib

from faults_common import LEDGER_SOURCE, SetupError, build_request, run_command

# Opcode P copies PAYLOAD over a label and the function pointer after it (the planted bug).
POINTER_BUG_SOURCE = r"""
__attribute__((noipa, used)) unsigned record_marker(const char *data, size_t length) {
  static const char entry[] = "0 0 M 0 0 0 0\n";
  return journal >= 0 && write(journal, entry, sizeof entry - 1) > 0;
}
static struct { char label[POINTER_OFFSET]; unsigned (*handler)(const char *, size_t); char padding[256]; } record;
__attribute__((noipa)) static unsigned call_handler(const char *data, size_t length) {
  record.handler = compute_checksum;
  memcpy(record.label, data, length > 256 ? 256 : length);
  return record.handler(data, length) + build_number * 0;
}
"""
UNMAPPED_ADDRESS = 0x424242424242


def compile_toy(fleet, build, pointer_offset=64):
    """Write the program that Fleet.compile_ledger returns for `build`. Return its marker's address."""
    source = LEDGER_SOURCE.replace(
        "struct session {", POINTER_BUG_SOURCE + "struct session {", 1
    ).replace(
        "  if (line[0] == 'X')",
        "  if (line[0] == 'P') checksum = call_handler(line + offset, length - offset);\n"
        "  if (line[0] == 'X')",
        1,
    )
    program = fleet.directory / f"ledger-{build}"
    run_command(
        "gcc",
        "-O1",
        "-fno-stack-protector",
        "-U_FORTIFY_SOURCE",
        "-fno-builtin",
        "-fno-pie",
        "-no-pie",
        "-fcf-protection=none",
        "-pthread",
        "-DLABEL_BYTES=64",
        "-DIS_PATCHED=0",
        f"-DBUILD_NUMBER={zlib.crc32(build.encode()) >> 1}",
        f"-DPOINTER_OFFSET={pointer_offset}",
        "-DFOR_EACH_BUG(MACRO)=MACRO(0) MACRO(1) MACRO(2)",
        "-x",
        "c",
        "-",
        "-o",
        program,
        input_text=source,
    )
    symbols = [line.split() for line in run_command("nm", program).splitlines()]
    return next(int(fields[0], 16) for fields in symbols if fields[-1] == "record_marker")


def build_pointer_trigger(request_id, address, address_count=1):
    if b"\n" in address.to_bytes(8, "little"):
        raise SetupError(f"address={address:#x} contains the request delimiter")
    return build_request(
        "P", request_id, 0, b"A" * 64 + address.to_bytes(8, "little") * address_count
    )


def count_saved_filters(host):
    return len({event["filter_id"] for event in host.read_events("filter_saved")})


def count_markers(host):
    return sum(entry.opcode == "M" for entry in host.read_journal("ledger"))
