#include "derivation/derivation.h"

namespace tocsin {

// Nothing is shown safe yet, so all input that no specific filter blocks is screened.
std::optional<Bytes> derive_safe_path(const Trace& /*trace*/, const Session& /*session*/) {
  return std::nullopt;
}

}  // namespace tocsin
