"""A replica's positive status code replaces a record in a benign request (P6, F11).

The live service returns a stored record. A replica lacks it, and returns the code 404 in a reply of
the same size. The client then writes the record back unchanged. With --control the code is -111.
"""

import token_common as toy
from guard_common import IS_CONTROL, run_script

# A record is a length byte and a name. Opcode 1 reads it, and opcode 2 writes it.
HANDLER_SOURCE = r"""
static void handle_request(int client, const char* request, int length) {
  static char record[64];
  char reply[68] = {0x81, 0, 0, 0};
  if (request[0] == 2 && length > 4) {
    log_text(request + 5, (unsigned char)request[4]);
    memcpy(record, request + 4, length < 68 ? length - 4 : 64);
  } else if (record[0] == 0) {
    strcpy(reply + 4, "ERROR");
  } else {
    memcpy(reply + 4, record, sizeof(record));
  }
  write(client, reply, sizeof(reply));
}
""".replace("ERROR", r"\x91\xff\xff\xff" if IS_CONTROL else r"\x94\x01")
NAME = b"Hamburg depot"
RECORD = bytes([len(NAME)]) + NAME


def check_promise():
    with toy.start_hosts(HANDLER_SOURCE) as (origin, host):
        with toy.open_connection(host) as connection:
            assert toy.send_request(connection, b"\2\0\0\0" + RECORD)
        toy.raise_alert(origin, host)
        with toy.open_connection(host) as connection:
            assert RECORD in toy.send_request(connection, b"\1\0\0\0")
            reply = toy.send_request(connection, b"\2\0\0\0" + RECORD)
        blocked_count = host.get_service_status()["guard"]["blocked_count"]
        return not reply, f"reply_bytes={len(reply)} {blocked_count=}"


run_script(check_promise)
