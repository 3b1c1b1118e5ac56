"""A replica's negative status code replaces the start of a record in a benign request (P6, F11).

The live service returns a stored record. A replica lacks it, and returns the 32-bit code -111.
The client then writes the record back unchanged. --control omits the read.
"""

import token_common as toy
from guard_common import IS_CONTROL, run_script

# A record is a length byte and a name. Opcode 1 reads it, and opcode 2 writes it.
HANDLER_SOURCE = r"""
static void handle_request(int client, const char* request, int length) {
  static char record[65];
  char reply[128] = {0x81, 0, 0, 0};
  int size = 0;
  if (request[0] == 2 && length > 4) {
    log_text(request + 5, (unsigned char)request[4]);
    memcpy(record, request + 4, sizeof(record));
  } else if (record[0] == 0) {
    memcpy(reply + 4, &(int){-111}, size = 4);
  } else {
    memcpy(reply + 4, record, size = 1 + record[0]);
  }
  write(client, reply, 4 + size);
}
"""
NAME = b"Hamburg depot"
RECORD = bytes([len(NAME)]) + NAME
HEADER = b"\x81\0\0\0"


def check_promise():
    with toy.start_hosts(HANDLER_SOURCE) as (origin, host):
        with toy.open_connection(host) as connection:
            assert toy.send_request(connection, b"\2\0\0\0" + RECORD) == HEADER
        toy.raise_alert(origin, host)
        with toy.open_connection(host) as connection:
            if not IS_CONTROL:
                assert toy.send_request(connection, b"\1\0\0\0") == HEADER + RECORD
            reply = toy.send_request(connection, b"\2\0\0\0" + RECORD)
        blocked_count = host.get_service_status()["guard"]["blocked_count"]
        return reply != HEADER, f"reply={reply} blocked_count={blocked_count}"


run_script(check_promise)
