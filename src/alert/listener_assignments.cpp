#include "alert/listener_assignments.h"

#include <algorithm>
#include <cstdlib>

namespace tocsin {

ListenerAssignments list_listener_assignments(const ScriptLayout& layout,
                                              std::size_t listener_count) {
  ListenerIndices claimed(layout.count_connections());
  for (const MessageRoute& route : layout.routes)
    claimed[route.connection_index] = route.listener_index;
  const auto follows_reply = [&](std::size_t connection) {
    return connection > 0 && is_reply_port(claimed[connection], listener_count);
  };
  const auto measure_distance = [&](const ListenerIndices& indices) {
    int distance = 0;
    for (std::size_t connection = 0; connection < indices.size(); ++connection)
      distance += std::abs(indices[connection] - claimed[connection]);
    return distance;
  };
  ListenerAssignments assignments{{ListenerIndices()}};
  for (std::size_t connection = 0; connection < claimed.size(); ++connection) {
    const auto first =
        static_cast<std::size_t>(std::ranges::find(claimed, claimed[connection]) - claimed.begin());
    std::vector<ListenerIndices> extended;
    for (const ListenerIndices& indices : assignments.entries) {
      if (follows_reply(connection)) {
        extended.emplace_back(indices).push_back(kReplyPortListenerIndex);
      } else if (first < connection) {
        extended.emplace_back(indices).push_back(indices[first]);
      } else {
        for (std::size_t index = 0; index < std::min<std::size_t>(listener_count, UINT8_MAX + 1);
             ++index)
          extended.emplace_back(indices).push_back(static_cast<std::uint8_t>(index));
      }
    }
    std::ranges::stable_sort(extended, {}, measure_distance);
    assignments.is_complete &= extended.size() <= kMaxListenerAssignmentCount;
    extended.resize(std::min(extended.size(), kMaxListenerAssignmentCount));
    assignments.entries = std::move(extended);
  }
  return assignments;
}

ReplayScript assign_listeners(ReplayScript script, const ListenerIndices& indices) {
  script.layout.routes.resize(script.messages.size());
  for (MessageRoute& route : script.layout.routes)
    route.listener_index = indices.at(route.connection_index);
  normalise_routes(script.layout.routes);
  return script;
}

}  // namespace tocsin
