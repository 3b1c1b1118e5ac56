#pragma once

#include <map>

#include "common/digest.h"
#include "common/time.h"

namespace tocsin {

// The signatures of the critical calls that a service makes by design. No I/O; not thread-safe.
// A full set starts again empty, which costs one more search for each call.
class SignatureAllowlist {
 public:
  void add_signature(ByteView signature, TimePoint deadline) {
    if (deadlines_.size() == kMaxSignatureCount) deadlines_.clear();
    deadlines_[compute_sha256(signature)] = deadline;
  }

  [[nodiscard]] bool has_signature(ByteView signature, TimePoint current_time) const {
    const auto entry = deadlines_.find(compute_sha256(signature));
    return entry != deadlines_.end() && current_time < entry->second;
  }

 private:
  static constexpr std::size_t kMaxSignatureCount = 4096;

  std::map<Digest, TimePoint> deadlines_;
};

}  // namespace tocsin
