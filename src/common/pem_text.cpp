#include "common/pem_text.h"

#include <algorithm>

#include "common/digest.h"

namespace tocsin {
namespace {

constexpr ByteView kEndOfKeyMarker = "PRIVATE KEY-----";
constexpr ByteView kWhitespace = " \r\n";

// Returns the text after the first `marker`, or nothing.
ByteView skip_marker(ByteView text, ByteView marker) {
  const std::size_t offset = text.find(marker);
  return offset == ByteView::npos ? ByteView() : text.substr(offset + marker.size());
}

ByteView get_first_word(ByteView text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_first_of(kWhitespace));
}

}  // namespace

ByteView find_key_text(ByteView content) {
  return get_first_word(skip_marker(content, kEndOfKeyMarker));
}

std::set<std::string> list_key_digests(ByteView content) {
  std::set<std::string> digests;
  while (!(content = skip_marker(content, kEndOfKeyMarker)).empty()) {
    digests.insert(compute_sha256(get_first_word(content)).to_hex());
    content = skip_marker(content, kEndOfKeyMarker);  // That of the END line.
  }
  return digests;
}

std::string compute_certificate_digest(ByteView content) {
  content = skip_marker(content, "BEGIN CERTIFICATE-----");
  Bytes text(content.substr(0, content.find('-')));
  std::erase_if(text, [](char byte) { return kWhitespace.find(byte) != ByteView::npos; });
  return text.empty() ? "" : compute_sha256(text).to_hex();
}

}  // namespace tocsin
