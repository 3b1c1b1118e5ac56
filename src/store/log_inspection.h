#pragma once

#include "common/bytes.h"

namespace tocsin {

// Whether SQLite would discard confirmed commits of the write-ahead log `log`, which it does
// silently from the first invalid frame on. An interrupted write invalidates only the last
// transaction, so a valid frame of a later one shows damage.
[[nodiscard]] bool has_damaged_commit(ByteView log);

}  // namespace tocsin
