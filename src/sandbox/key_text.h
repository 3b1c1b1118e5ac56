#pragma once

#include "platform/files.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// Returns the first base64 line of the private key in a PEM file, or an empty string. It identifies
// a copy whatever its line endings.
[[nodiscard]] Bytes read_key_text(const Path& path);

// Returns what replicas get instead of a file with a key or certificate of files.former_digests.
// The certificate is replaced too, because the service may still load it with its key.
[[nodiscard]] std::optional<Bytes> substitute_former_identity(const TlsFiles& files,
                                                              ByteView content);

}  // namespace tocsin
