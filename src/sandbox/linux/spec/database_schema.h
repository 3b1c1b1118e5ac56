#pragma once

#include "common/bytes.h"
#include "platform/files.h"

namespace tocsin {

[[nodiscard]] bool is_sqlite_database(const Path& path);

// Returns a new SQLite file with the tables, indices, views, triggers and user_version of the one
// at `path`, and no rows. It takes no lock and ignores the write-ahead log, so the live service
// notices nothing. A definition that cannot be repeated is left out.
[[nodiscard]] Bytes copy_sqlite_schema(const Path& path);

}  // namespace tocsin
