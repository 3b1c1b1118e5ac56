#pragma once

#include "platform/local_socket.h"
#include "platform/message_framing.h"
#include "screening/screener.h"

namespace tocsin {

// An experiment: like Screener::serve_requests, with a replica for each session. It does not follow
// a login from another connection.
inline Result<> serve_with_session_replicas(ReplicaPool& pool, const ScreenerSettings& settings,
                                            int guard_channel) {
  struct Entry {
    std::pair<FileDescriptor, FileDescriptor> sockets;
    std::optional<Screener> screener;
  };
  std::map<std::uint64_t, Entry> entries;
  TOCSIN_RETURN_IF_ERROR(send_message(guard_channel, ""));
  for (screening_wire::RequestBatch batch;;) {
    const Result<Bytes> payload = receive_message(guard_channel);
    if (!payload || !batch.ParseFromString(*payload)) return {};
    for (const screening_wire::Request& request : batch.requests()) {
      Entry& entry = entries[request.session_id()];
      if (!entry.screener) {
        TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
        entry.sockets = {std::move(sockets.first), std::move(sockets.second)};
        entry.screener.emplace(pool, settings, entry.sockets.second.get());
      }
      screening_wire::RequestBatch single;
      *single.add_requests() = request;
      TOCSIN_RETURN_IF_ERROR(send_message(entry.sockets.first.get(), single.SerializeAsString()));
      while (entry.screener->has_work() || wait_until_readable(entry.sockets.second.get(), {}))
        TOCSIN_RETURN_IF_ERROR(entry.screener->serve_round());
      while (wait_until_readable(entry.sockets.first.get(), {})) {
        TOCSIN_ASSIGN_OR_RETURN(results, receive_message(entry.sockets.first.get()));
        if (!results.empty()) TOCSIN_RETURN_IF_ERROR(send_message(guard_channel, results));
      }
      if (request.ends_session()) entries.erase(request.session_id());
    }
  }
}

}  // namespace tocsin
