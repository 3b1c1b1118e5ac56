#include "sim/service_model.h"

#include "overlay/hashing.h"

namespace tocsin::sim {
namespace {

constexpr std::string_view kServiceName = "freight";
constexpr std::string_view kExploitLabel = "exploit";
constexpr std::string_view kHangLabel = "hang";
constexpr std::size_t kExploitBytes = kExploitLabel.size() + 9;

Alert make_alert(Bytes message) {
  return {
      std::string(kServiceName), ViolationType::ExecutionControl, {std::move(message)}, {0, 0, 1}};
}

}  // namespace

overlay::ServiceBuild make_service_build(Build build) {
  return {std::string(kServiceName), {{1, static_cast<std::uint8_t>(build)}}};
}

overlay::Claim make_claim(Build build, std::uint32_t bug_index) {
  return {std::string(kServiceName), make_service_build(build).build_id,
          compute_bug_id(ViolationType::ExecutionControl,
                         fmt::format("build{}+{}", static_cast<int>(build), bug_index))};
}

Alert make_exploit_alert(const Exploit& exploit, std::size_t session_bytes) {
  Bytes message(kExploitLabel);
  append_big_endian(message, exploit.bug_index);
  append_big_endian(message, exploit.variant_index);
  message.push_back(exploit.is_long ? 'L' : 'S');
  // An attacker chooses filler that does not compress.
  overlay::RandomGenerator random(exploit.variant_index);
  while (message.size() < session_bytes) append_big_endian(message, random.draw_integer());
  message.resize(std::max(session_bytes, kExploitBytes));
  return make_alert(std::move(message));
}

Alert make_benign_alert() { return make_alert(Bytes(kDefaultSessionBytes, 'b')); }

Alert make_hanging_alert() { return make_alert(Bytes(kHangLabel)); }

std::optional<Exploit> parse_exploit(const Alert& alert) {
  const ByteView message = alert.messages.front();
  if (message.size() < kExploitBytes || !message.starts_with(kExploitLabel)) return std::nullopt;
  const ByteView fields = message.substr(kExploitLabel.size());
  return Exploit{load_big_endian<std::uint32_t>(fields),
                 load_big_endian<std::uint32_t>(fields.substr(4)), fields[8] == 'L'};
}

bool is_hanging(const Alert& alert) { return alert.messages.front() == kHangLabel; }

}  // namespace tocsin::sim
