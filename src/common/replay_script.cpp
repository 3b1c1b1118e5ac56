#include "common/replay_script.h"

#include <algorithm>
#include <array>

namespace tocsin {
namespace {

bool overlaps_target(const Binding& binding, std::size_t message_index, std::size_t offset,
                     std::size_t length) {
  const InputLocation& target = binding.target;
  return target.message_index == message_index && target.offset < offset + length &&
         offset < std::size_t{target.offset} + target.length;
}

Result<> validate_routes(const std::vector<MessageRoute>& routes, const Session& messages) {
  if (routes.empty()) return {};
  if (routes.size() != messages.size()) {
    return make_error("route_count={} differs from message_count={}", routes.size(),
                      messages.size());
  }
  for (std::size_t index = 0; index < routes.size(); ++index) {
    const MessageRoute& route = routes[index];
    if (route.connection_index >= kMaxScriptConnectionCount ||
        route.listener_index >= kMaxListenerCount || route.login_number > kMaxLoginMessageCount ||
        (route.login_number != 0 && !messages[index].empty())) {
      return make_error(
          "message_index={} has an invalid connection_index={}, listener_index={} or "
          "login_number={}",
          index, route.connection_index, route.listener_index, route.login_number);
    }
    if (route.socket_index >= kMaxSocketCount) {
      return make_error("message_index={} has an invalid socket_index={}", index,
                        route.socket_index);
    }
    if (route.tls.server_name.size() > kMaxTlsParameterBytes ||
        route.tls.application_protocol.size() > kMaxTlsParameterBytes) {
      return make_error("message_index={} has a TLS parameter over max_bytes={}", index,
                        kMaxTlsParameterBytes);
    }
  }
  std::vector<MessageRoute> normalised = routes;
  normalise_routes(normalised);
  if (normalised != routes) return make_error("the routes of the messages are not canonical");
  return {};
}

bool is_valid_locator(const ValueLocator& locator) {
  return locator.extent <= ValueExtent::Field && locator.length <= kMaxBoundValueBytes &&
         (locator.extent == ValueExtent::FixedLength) == (locator.length != 0) &&
         (locator.field_number != 0 || locator.label_hash == 0);
}

Result<> validate_bindings(const std::vector<Binding>& bindings, const Session& messages) {
  if (bindings.size() > kMaxBindingCount) {
    return make_error("binding_count={} exceeds max_binding_count={}", bindings.size(),
                      kMaxBindingCount);
  }
  std::pair<std::size_t, std::size_t> previous_end;
  for (const Binding& binding : bindings) {
    const auto [message_index, offset, length] = binding.target;
    const std::size_t end = std::size_t{offset} + length;
    if (message_index >= messages.size() || end > messages[message_index].size() || length == 0 ||
        length > kMaxBoundValueBytes ||
        std::pair<std::size_t, std::size_t>(message_index, offset) < previous_end) {
      return make_error(
          "binding message_index={} offset={} length={} is outside its message or out of order",
          message_index, offset, length);
    }
    const bool has_valid_source =
        binding.login_number == 0
            ? binding.source_message_index < message_index
            : binding.source_message_index == 0 && binding.login_number <= kMaxLoginMessageCount;
    if (!has_valid_source || !is_valid_locator(binding.source) ||
        static_cast<std::size_t>(binding.transform) >= kValueTransformCount) {
      return make_error("binding message_index={} offset={} has an invalid source", message_index,
                        offset);
    }
    previous_end = {message_index, end};
  }
  return {};
}

}  // namespace

std::size_t ScriptLayout::count_connections() const {
  std::size_t count = 1;
  for (const MessageRoute& route : routes) {
    count = std::max<std::size_t>(count, route.connection_index + 1);
  }
  return count;
}

bool ScriptLayout::has_extensions() const {
  return !std::ranges::all_of(routes, &TlsParameters::empty, &MessageRoute::tls) ||
         std::ranges::any_of(routes, &MessageRoute::socket_index) ||
         std::ranges::any_of(bindings, [](const Binding& binding) {
           return binding.transform >= ValueTransform::Unescape;
         });
}

Result<> validate_layout(const ScriptLayout& layout, const Session& messages) {
  TOCSIN_RETURN_IF_ERROR(validate_routes(layout.routes, messages));
  return validate_bindings(layout.bindings, messages);
}

void normalise_routes(std::vector<MessageRoute>& routes) {
  std::array<MessageRoute*, UINT8_MAX + 1> previous_routes{};  // By the original connection index.
  std::uint8_t connection_count = 0;
  for (MessageRoute& route : routes) {
    MessageRoute* const previous = std::exchange(previous_routes[route.connection_index], &route);
    if (previous == nullptr) {
      route.connection_index = connection_count++;
      continue;
    }
    route.connection_index = previous->connection_index;
    route.listener_index = previous->listener_index;
    route.tls = previous->tls;
    route.socket_index = previous->socket_index;
    route.closes_connection |= std::exchange(previous->closes_connection, false);
  }
  if (!routes.empty()) routes.back().closes_connection = false;
  if (std::ranges::count(routes, MessageRoute()) == std::ssize(routes)) routes.clear();
}

ReplayScript remove_tls_parameters(ReplayScript script) {
  for (MessageRoute& route : script.layout.routes) route.tls = {};
  normalise_routes(script.layout.routes);
  return script;
}

ReplayScript remove_socket_indices(ReplayScript script) {
  for (MessageRoute& route : script.layout.routes) route.socket_index = 0;
  normalise_routes(script.layout.routes);
  return script;
}

ReplayScript select_messages(const ReplayScript& script, const std::vector<bool>& is_kept) {
  ReplayScript result;
  std::vector<std::uint32_t> new_indices;
  for (std::size_t index = 0; index < script.messages.size(); ++index) {
    new_indices.push_back(static_cast<std::uint32_t>(result.messages.size()));
    const MessageRoute route = script.layout.get_route(index);
    if (is_kept.at(index)) {
      result.messages.push_back(script.messages[index]);
      result.layout.routes.push_back(route);
      if (!script.recorded_replies.empty()) {
        result.recorded_replies.push_back(script.recorded_replies[index]);
      }
    } else if (route.closes_connection) {
      for (MessageRoute& earlier : result.layout.routes) {
        earlier.closes_connection |= earlier.connection_index == route.connection_index;
      }
    }
  }
  normalise_routes(result.layout.routes);
  for (Binding binding : script.layout.bindings) {
    if (!is_kept[binding.target.message_index] || !is_kept[binding.source_message_index]) continue;
    binding.target.message_index = new_indices[binding.target.message_index];
    binding.source_message_index = new_indices[binding.source_message_index];
    result.layout.bindings.push_back(binding);
  }
  return result;
}

std::vector<Session> split_connections(const Session& messages, const ScriptLayout& layout) {
  if (layout.empty()) return {messages};
  std::vector<Session> sessions(layout.count_connections());
  for (std::size_t index = 0; index < messages.size(); ++index) {
    if (!messages[index].empty())
      sessions.at(layout.get_route(index).connection_index).push_back(messages[index]);
  }
  return sessions;
}

void replace_bytes(ReplayScript& script, std::size_t message_index, std::size_t offset,
                   std::size_t length, ByteView bytes) {
  std::erase_if(script.layout.bindings, [&](const Binding& binding) {
    return overlaps_target(binding, message_index, offset, length);
  });
  for (Binding& binding : script.layout.bindings) {
    if (binding.target.message_index == message_index && binding.target.offset >= offset) {
      binding.target.offset += static_cast<std::uint32_t>(bytes.size() - length);
    }
  }
  script.messages.at(message_index).replace(offset, length, bytes);
}

bool is_bound(const ScriptLayout& layout, std::size_t message_index, std::size_t offset,
              std::size_t length) {
  return std::ranges::any_of(layout.bindings, [&](const Binding& binding) {
    return overlaps_target(binding, message_index, offset, length);
  });
}

}  // namespace tocsin
