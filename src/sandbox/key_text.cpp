#include "sandbox/key_text.h"

#include "common/text.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

Bytes read_key_text(const Path& path) {
  constexpr ByteView kEndOfHeader = "PRIVATE KEY-----";
  const Bytes content = read_file(path, kMaxTlsFileBytes).value_or("");
  const std::size_t header_offset = content.find(kEndOfHeader);
  if (header_offset == Bytes::npos) return {};
  const auto lines = split_words(content.substr(header_offset + kEndOfHeader.size()), " \r\n");
  return lines.empty() ? Bytes() : lines.front();
}

}  // namespace tocsin
