// A toy module for Debian's PostgreSQL that takes the checksum of each rejected value that the
// server logs, also before a login. The planted bug is in common/parcel_label.h.

#include <postgres.h>
// The other headers need postgres.h first.
#include <fmgr.h>

#include "../common/parcel_label.h"

PG_MODULE_MAGIC;

static void handle_message(ErrorData* error) {
  const char* const value = error->message ? strstr(error->message, "\": \"") : NULL;
  if (value != NULL && compute_label_checksum(value, strlen(value)) == 0)
    error->output_to_server = false;
}

void _PG_init(void) { emit_log_hook = handle_message; }
