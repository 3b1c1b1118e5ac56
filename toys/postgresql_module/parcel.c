// A toy extension for Debian's PostgreSQL. parcel_label(bytea) returns the sum of its argument's
// bytes. The planted bug is in common/parcel_label.h.

#include <postgres.h>
// The other headers need postgres.h first.
#include <fmgr.h>

#include "../common/parcel_label.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(parcel_label);

Datum parcel_label(PG_FUNCTION_ARGS) {
  const bytea* const text = PG_GETARG_BYTEA_PP(0);
  PG_RETURN_INT64(compute_label_checksum(VARDATA_ANY(text), VARSIZE_ANY_EXHDR(text)));
}
