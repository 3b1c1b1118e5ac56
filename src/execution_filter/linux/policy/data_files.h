#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"

namespace tocsin {

// Reads the data files whose paths the task can form from its constants and its configuration:
// whole paths, printf formats, and names under its working directory or a configured directory.
//
// A client can put text into a file that the service writes, such as a log. So a file that the task
// could write counts only if it is unchanged since the first alert, before which that client could
// run any program anyway. For a replica first_alert_unix_ms is 0, and its read-only mounts count.
// It makes at most 16,384 look-ups, and returns at most 16 MiB each of text and of binary data.
[[nodiscard]] std::vector<Bytes> read_data_files(int task_id, std::span<const ByteView> constants,
                                                 std::span<const Bytes> configuration,
                                                 std::int64_t first_alert_unix_ms);

// Whether the file exists, and either every user can write its directory or it would not count as
// a data file for being writable and new.
[[nodiscard]] bool may_be_uploaded(int task_id, std::string_view path,
                                   std::int64_t first_alert_unix_ms);

}  // namespace tocsin
