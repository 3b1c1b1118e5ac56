#include <algorithm>

#include "common/replay_script.h"

namespace tocsin {
namespace {

constexpr std::size_t kEncodedRouteBytes = 4;
constexpr std::size_t kEncodedBindingBytes = 21;

template <typename Integer>
Integer take_big_endian(ByteView& bytes) {
  const auto value = load_big_endian<Integer>(bytes);
  bytes.remove_prefix(sizeof(Integer));
  return value;
}

void append_binding(Bytes& output, const Binding& binding) {
  append_big_endian<std::uint16_t>(output, binding.target.message_index);
  append_big_endian(output, binding.target.offset);
  append_big_endian<std::uint16_t>(output, binding.target.length);
  append_big_endian<std::uint16_t>(output, binding.source_message_index);
  const ValueLocator& source = binding.source;
  for (const auto value : {source.field_number, source.label_hash, source.offset, source.length}) {
    append_big_endian(output, value);
  }
  append_big_endian(output, static_cast<std::uint8_t>(source.extent));
  append_big_endian(output, static_cast<std::uint8_t>(binding.transform));
  append_big_endian(output, binding.login_number);
}

// The elements of a braced list are evaluated from left to right.
Binding parse_binding(ByteView bytes) {
  const auto take_short = [&] { return take_big_endian<std::uint16_t>(bytes); };
  return {{take_short(), take_big_endian<std::uint32_t>(bytes), take_short()},
          take_short(),
          {take_short(), take_short(), take_short(), take_short(),
           ValueExtent{take_big_endian<std::uint8_t>(bytes)}},
          ValueTransform{take_big_endian<std::uint8_t>(bytes)},
          take_big_endian<std::uint8_t>(bytes)};
}

MessageRoute parse_route(ByteView bytes) {
  const auto get_byte = [&](std::size_t index) { return static_cast<std::uint8_t>(bytes[index]); };
  return {.connection_index = get_byte(0),
          .listener_index = get_byte(1),
          .closes_connection = get_byte(2) % 2 != 0,
          .login_number = get_byte(3),
          .socket_index = static_cast<std::uint8_t>(get_byte(2) / 2)};
}

}  // namespace

void append_tls_parameters(Bytes& output, const ScriptLayout& layout) {
  for (std::size_t index = 0; index < layout.count_connections(); ++index) {
    const auto route = std::ranges::find(layout.routes, index, &MessageRoute::connection_index);
    const TlsParameters tls = route == layout.routes.end() ? TlsParameters() : route->tls;
    for (const Bytes& parameter : {tls.server_name, tls.application_protocol}) {
      append_big_endian(output, static_cast<std::uint8_t>(parameter.size()));
      output += parameter;
    }
  }
}

Result<> read_tls_parameters(ByteReader& reader, ScriptLayout& layout) {
  std::vector<TlsParameters> connections(layout.count_connections());
  for (TlsParameters& tls : connections) {
    for (Bytes* parameter : {&tls.server_name, &tls.application_protocol}) {
      TOCSIN_ASSIGN_OR_RETURN(length, reader.read_big_endian<std::uint8_t>("tls_parameter_length"));
      TOCSIN_ASSIGN_OR_RETURN(bytes, reader.read_bytes(length, "tls_parameter"));
      *parameter = bytes;
    }
  }
  if (layout.routes.empty() && !connections.front().empty())
    return make_error("the layout has TLS parameters and route_count=0");
  for (MessageRoute& route : layout.routes) route.tls = connections[route.connection_index];
  return {};
}

void append_messages(Bytes& output, const Session& messages) {
  append_big_endian(output, static_cast<std::uint32_t>(messages.size()));
  for (const Bytes& message : messages) {
    append_big_endian(output, static_cast<std::uint32_t>(message.size()));
    output += message;
  }
}

void append_layout(Bytes& output, const ScriptLayout& layout) {
  append_big_endian(output, static_cast<std::uint16_t>(layout.routes.size()));
  for (const MessageRoute& route : layout.routes) {
    append_big_endian(output, route.connection_index);
    append_big_endian(output, route.listener_index);
    append_big_endian(output, static_cast<std::uint8_t>(2 * route.socket_index +
                                                        (route.closes_connection ? 1 : 0)));
    append_big_endian(output, route.login_number);
  }
  append_big_endian(output, static_cast<std::uint16_t>(layout.bindings.size()));
  for (const Binding& binding : layout.bindings) append_binding(output, binding);
}

Result<Session> read_messages(ByteReader& reader) {
  TOCSIN_ASSIGN_OR_RETURN(message_count, reader.read_big_endian<std::uint32_t>("message_count"));
  if (message_count > kMaxSessionMessageCount) {
    return make_error("message_count={} is outside 1..{}", message_count, kMaxSessionMessageCount);
  }
  Session messages;
  while (messages.size() < message_count) {
    TOCSIN_ASSIGN_OR_RETURN(length, reader.read_big_endian<std::uint32_t>("message_length"));
    TOCSIN_ASSIGN_OR_RETURN(message, reader.read_bytes(length, "message"));
    messages.emplace_back(message);
  }
  return messages;
}

Result<ScriptLayout> read_layout(ByteReader& reader) {
  ScriptLayout layout;
  TOCSIN_ASSIGN_OR_RETURN(route_count, reader.read_big_endian<std::uint16_t>("route_count"));
  while (layout.routes.size() < route_count) {
    TOCSIN_ASSIGN_OR_RETURN(route, reader.read_bytes(kEncodedRouteBytes, "route").map(parse_route));
    layout.routes.push_back(route);
  }
  TOCSIN_ASSIGN_OR_RETURN(binding_count, reader.read_big_endian<std::uint16_t>("binding_count"));
  while (layout.bindings.size() < binding_count) {
    TOCSIN_ASSIGN_OR_RETURN(bytes, reader.read_bytes(kEncodedBindingBytes, "binding"));
    layout.bindings.push_back(parse_binding(bytes));
  }
  return layout;
}

Bytes encode_script(const ReplayScript& script) {
  Bytes output;
  append_messages(output, script.messages);
  append_layout(output, script.layout);
  append_messages(output, script.recorded_replies);
  append_big_endian(output, script.ambiguous_match_mask);
  if (script.layout.has_extensions()) append_tls_parameters(output, script.layout);
  return output;
}

Result<ReplayScript> decode_script(ByteView encoding) {
  ByteReader reader(encoding);
  TOCSIN_ASSIGN_OR_RETURN(messages, read_messages(reader));
  TOCSIN_ASSIGN_OR_RETURN(layout, read_layout(reader));
  TOCSIN_ASSIGN_OR_RETURN(replies, read_messages(reader));
  TOCSIN_ASSIGN_OR_RETURN(mask, reader.read_big_endian<std::uint8_t>("ambiguous_match_mask"));
  if (!reader.get_remaining().empty()) TOCSIN_RETURN_IF_ERROR(read_tls_parameters(reader, layout));
  TOCSIN_RETURN_IF_ERROR(validate_layout(layout, messages));
  if (!reader.get_remaining().empty() || (!replies.empty() && replies.size() != messages.size())) {
    return make_error("script has trailing_bytes={}, or reply_count={} for message_count={}",
                      reader.get_remaining().size(), replies.size(), messages.size());
  }
  return ReplayScript{std::move(messages), std::move(layout), std::move(replies), mask};
}

}  // namespace tocsin
