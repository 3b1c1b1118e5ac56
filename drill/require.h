#pragma once

#include <stdexcept>
#include <type_traits>

#include "common/result.h"

namespace tocsin::drill {

// A drill that cannot set up its hosts or faults has no result, so such an error ends it: this
// throws std::runtime_error, which main reports after the stack has unwound.
template <typename T>
T require_success(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace tocsin::drill
