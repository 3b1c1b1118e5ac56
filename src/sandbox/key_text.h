#pragma once

#include "platform/files.h"

namespace tocsin {

// Returns the first base64 line of the private key in a PEM file, or an empty string. It identifies
// a copy whatever its line endings.
[[nodiscard]] Bytes read_key_text(const Path& path);

}  // namespace tocsin
