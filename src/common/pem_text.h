#pragma once

#include <set>
#include <string>

#include "common/bytes.h"

namespace tocsin {

// Returns the first base64 line of the first private key, or an empty string.
[[nodiscard]] ByteView find_key_text(ByteView content);

// These two return hexadecimal digests for PEM text: one for each private key, and one for the
// first certificate, which is empty if there is none.
[[nodiscard]] std::set<std::string> list_key_digests(ByteView content);
[[nodiscard]] std::string compute_certificate_digest(ByteView content);

}  // namespace tocsin
