#pragma once

#include <vector>

#include "binding/text_fields.h"

// The encodings in which text carries a token. A sender chooses freely which characters it escapes,
// so tokens are compared after decoding.
namespace tocsin::binding {

struct UnescapedText {
  Bytes text;
  std::vector<std::uint32_t> offsets;  // In the original, of each byte of `text` and of its end.
};

[[nodiscard]] bool may_have_escapes(ByteView text);
// Decodes "%2f" in either case, and JSON's "\/" and "\u002f". Anything else stays as it is.
[[nodiscard]] UnescapedText unescape_text(ByteView text);

// Returns the base64 text after each of the first few occurrences of "Basic ", in any case.
[[nodiscard]] std::vector<ByteRange> find_basic_credentials(ByteView request);

}  // namespace tocsin::binding
