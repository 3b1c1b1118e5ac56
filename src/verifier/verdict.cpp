#include "verifier/verdict.h"

namespace tocsin {

std::string_view to_string(Verdict verdict) {
  switch (verdict) {
    case Verdict::Verified:
      return "verified";
    case Verdict::Refuted:
      return "refuted";
    default:
      return "inconclusive";
  }
}

}  // namespace tocsin
