#pragma once

#include <rapidcheck.h>

#include <vector>

#include "common/bytes.h"

// Random values for RapidCheck properties. Sizes do not depend on the size of the test case.
namespace tocsin {

// Both bounds are inclusive.
inline std::size_t draw_size(std::size_t minimum, std::size_t maximum) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(minimum, maximum + 1));
}

inline std::vector<ByteView> draw_segments(ByteView input) {
  const std::size_t max_length = *rc::gen::element<std::size_t>(3, 40, 5000);
  std::vector<ByteView> segments;
  while (!input.empty()) {
    segments.push_back(input.substr(0, draw_size(1, max_length)));
    input.remove_prefix(segments.back().size());
  }
  return segments;
}

}  // namespace tocsin
