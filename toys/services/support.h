// C++ wrappers of common/toy.h.
#pragma once

#include <string>
#include <string_view>

#include "common/toy.h"

namespace toy {

inline std::uint32_t compute_checksum(std::string_view text) {
  return toy_compute_checksum(text.data(), text.size());
}

inline std::string format_status() {
  std::string text(TOY_STATUS_BYTES, '\0');
  text.resize(toy_format_status(text.data(), text.size()));
  return text;
}

}  // namespace toy
