#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/bytes.h"

namespace tocsin {

// The messages that one client sent on one connection or UDP flow, in order.
using Session = std::vector<Bytes>;

// Limits on a session that is replayed or carried in an alert.
inline constexpr std::size_t kMaxSessionBytes = std::size_t{1} << 20;
inline constexpr std::size_t kMaxSessionMessageCount = 4096;

enum class Protocol : std::uint8_t { Tcp, Udp };

// The values are part of the alert format.
enum class ViolationType : std::uint8_t {
  ExecutionControl = 1,
  CodeExecution = 2,
  FunctionArgument = 3,
  BufferOverflow = 4,
  // The effect types; see effects/effect_class.h.
  FileWrite = 5,
  LibraryLoad = 6,
  ClassLoading = 7,
  ScriptInjection = 8,
};

[[nodiscard]] constexpr bool is_known_violation_type(std::uint32_t value) {
  return value >= static_cast<std::uint32_t>(ViolationType::ExecutionControl) &&
         value <= static_cast<std::uint32_t>(ViolationType::ScriptInjection);
}

[[nodiscard]] constexpr bool is_effect_type(ViolationType type) {
  return type >= ViolationType::FileWrite;
}

// A range of session bytes. It starts inside one message and may continue into later ones.
struct InputLocation {
  std::uint32_t message_index = 0;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;

  bool operator==(const InputLocation&) const = default;
};

[[nodiscard]] std::size_t count_session_bytes(const Session& session);
[[nodiscard]] std::string_view to_string(Protocol protocol);
[[nodiscard]] std::string_view to_string(ViolationType type);

}  // namespace tocsin
