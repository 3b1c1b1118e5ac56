#include "sandbox/key_text.h"

#include <algorithm>

#include "common/pem_text.h"

namespace tocsin {

Bytes read_key_text(const Path& path) {
  const Bytes content = read_file(path, kMaxTlsFileBytes).value_or("");
  return Bytes(find_key_text(content));
}

std::optional<Bytes> substitute_former_identity(const TlsFiles& files, ByteView content) {
  if (files.former_digests.empty()) return std::nullopt;
  const auto is_former = [&](const std::string& digest) {
    return std::ranges::count(files.former_digests, digest) != 0;
  };
  if (std::ranges::any_of(list_key_digests(content), is_former))
    return files.replica_key + files.replica_certificate;
  if (std::ranges::any_of(list_certificate_digests(content), is_former))
    return files.replica_certificate;
  return std::nullopt;
}

}  // namespace tocsin
