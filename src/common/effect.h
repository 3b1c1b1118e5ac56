#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/session.h"

// The data of the effect types, whose violations do not crash. See effects/effect_class.h.
namespace tocsin {

inline constexpr std::size_t kMaxEffectTextBytes = std::size_t{64} << 10;
inline constexpr std::size_t kMaxProfileValueCount = 256;

// An operation that is a violation if a client has chosen its subject.
struct Effect {
  ViolationType type = ViolationType::FileWrite;
  Bytes subject;       // What it acts on: a resolved path, a class name or source text.
  Bytes detail{};      // Each class defines it, for example as the path before its resolution.
  std::string site{};  // Printable ASCII that is equal in all replicas of a build. May be empty.

  bool operator==(const Effect&) const = default;
};

// A target that exists for one replay, and that no feature of a service has a reason to reach.
struct Canary {
  ViolationType type = ViolationType::FileWrite;
  Bytes token;  // Random.
  std::vector<Bytes> parameters{};

  bool operator==(const Canary&) const = default;
};

// What a live check needs from a proof. It is stored in the filter.
struct EffectProfile {
  ViolationType type = ViolationType::FileWrite;
  std::string site{};
  std::vector<Bytes> values{};  // Each class defines them.
  // The agent adds these two: the subjects of this type that the effect monitor has seen before the
  // alert and that no replay has proven, and when it has first seen the service run.
  std::vector<Bytes> earlier_subjects{};
  std::int64_t first_start_unix_ns = 0;
  // It stands for an entry of EffectPolicy::hooked_types, and for no bug. Its check refuses
  // nothing.
  bool is_detector = false;

  bool operator==(const EffectProfile&) const = default;
};

// What a service does by design. It comes from the host's configuration, and never from an alert.
struct EffectPolicy {
  std::vector<std::string> data_directories;  // Clients may choose any path below these.
  std::vector<ViolationType> allowed_types;   // Clients may cause these effects.
  // Their live checks run without an alert, and report to the effect monitor. Only the agent has
  // it.
  std::vector<ViolationType> hooked_types{};

  bool operator==(const EffectPolicy&) const = default;
};

}  // namespace tocsin
