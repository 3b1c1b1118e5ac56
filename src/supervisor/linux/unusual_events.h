#pragma once

#include <unordered_set>

#include "call_policy/call_policy.h"
#include "common/hash.h"
#include "effects/directories.h"
#include "supervisor/linux/protocol.h"

namespace tocsin {

// Selects the events whose input the guard must keep if the agent is slow to ask for it: a crash,
// the first call of its programs, and the first effect of its type in a directory.
class UnusualEvents {
 public:
  // Returns whether the event is one of those.
  [[nodiscard]] bool add_event(const ServiceEvent& event) {
    if (const auto* exec = std::get_if<ServiceExec>(&event))
      return add_key(hash_bytes(get_exec_signature(exec->call.path, exec->call.arguments)));
    if (const auto* effect = std::get_if<Effect>(&event)) {
      const ByteView subject = effect->subject;
      return add_key(
          hash_bytes(subject.starts_with('/') ? get_parent_directory(subject) : subject) +
          static_cast<std::uint64_t>(effect->type));
    }
    return std::holds_alternative<ServiceCrash>(event);
  }

 private:
  static constexpr std::size_t kMaxKeyCount = 1024;

  bool add_key(std::uint64_t key) {
    if (keys_.size() == kMaxKeyCount) keys_.clear();
    return keys_.insert(key).second;
  }

  std::unordered_set<std::uint64_t> keys_;
};

}  // namespace tocsin
