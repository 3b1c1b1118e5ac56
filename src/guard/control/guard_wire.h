#pragma once

#include <vector>

#include "guard/control/guard_reports.h"
#include "guard/guard.pb.h"
#include "guard/guard_settings.h"
#include "guard/inspection/observed_session.h"
#include "guard/screening/screening_verdict.h"

// Conversions between the guard's types and the messages of its channel. Each decode_message
// returns a value that satisfies its type's invariants, whatever the other process sent.
namespace tocsin {

inline constexpr std::uint32_t kGuardProtocolVersion = 2;
// A configuration with an attached service has this version, which a guard of 0.5.0 refuses.
inline constexpr std::uint32_t kKernelPathProtocolVersion = 3;

guard_wire::Endpoint encode_message(const Endpoint& endpoint);
guard_wire::ServiceSettings encode_message(const GuardServiceSettings& settings);
guard_wire::ScreeningVerdict encode_message(const ScreeningVerdict& verdict);
guard_wire::ObservedSession encode_message(const ObservedSession& session);
guard_wire::ServiceStatus encode_message(const GuardServiceStatus& status);
guard_wire::BlockEvent encode_message(const BlockEvent& event);
guard_wire::FilterHits encode_message(const FilterHits& hits);

Endpoint decode_message(const guard_wire::Endpoint& message);
Result<GuardServiceSettings> decode_message(const guard_wire::ServiceSettings& message);
ScreeningVerdict decode_message(const guard_wire::ScreeningVerdict& message);
ObservedSession decode_message(const guard_wire::ObservedSession& message);
GuardServiceStatus decode_message(const guard_wire::ServiceStatus& message);
BlockEvent decode_message(const guard_wire::BlockEvent& message);
FilterHits decode_message(const guard_wire::FilterHits& message);

template <typename Value, typename Message>
void encode_messages(const std::vector<Value>& values,
                     google::protobuf::RepeatedPtrField<Message>* messages) {
  for (const Value& value : values) messages->Add(encode_message(value));
}

template <typename Message>
auto decode_messages(const google::protobuf::RepeatedPtrField<Message>& messages) {
  std::vector<decltype(decode_message(messages[0]))> values;
  for (const Message& message : messages) values.push_back(decode_message(message));
  return values;
}

}  // namespace tocsin
