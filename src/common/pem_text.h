#pragma once

#include <set>
#include <string>

#include "common/bytes.h"

namespace tocsin {

// Returns the first base64 line of the first private key, or an empty string.
[[nodiscard]] ByteView find_key_text(ByteView content);

// These two return hexadecimal digests for PEM text: one for each private key, and for the first
// certificate one of its text and one of its public key, which a renewal may keep.
[[nodiscard]] std::set<std::string> list_key_digests(ByteView content);
[[nodiscard]] std::set<std::string> list_certificate_digests(ByteView content);

}  // namespace tocsin
