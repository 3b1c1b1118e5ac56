#include "tests/guard/fake_screener.h"

#include "filter/specific_filter.h"

namespace tocsin {

bool ReplicaRun::completes_text(ByteView text) const {
  const std::size_t offset = history_bytes - std::min(history_bytes, text.size() - 1);
  return concatenate_messages(messages).find(text, offset) != Bytes::npos;
}

FakeScreener::FakeScreener(asio::io_context& io_context, FileDescriptor socket,
                           std::function<void(ReplicaRun)> on_run)
    : on_run_(std::move(on_run)) {
  const auto handle_message = [this](ByteView payload) {
    screening_wire::RequestBatch batch;
    if (!batch.ParseFromString(Bytes(payload))) throw std::runtime_error("invalid request batch");
    for (const screening_wire::Request& request : batch.requests()) handle_request(request);
  };
  channel_ = std::make_shared<MessageChannel>(
      io_context, std::move(socket), MessageChannel::Handlers{handle_message, [](const Error&) {}});
  channel_->send_message("");
}

void FakeScreener::handle_request(const screening_wire::Request& request) {
  if (request.starts_session() || request.ends_session()) sessions_.erase(request.session_id());
  if (request.request_id() == 0) return;
  Session& messages = sessions_[request.session_id()];
  ReplicaRun run{.history_bytes = count_session_bytes(messages),
                 .is_shared = request.session_id() != 0,
                 .is_fresh = request.needs_fresh_replica()};
  for (const screening_wire::Operation& operation : request.operations()) {
    run.has_end_of_input |= operation.has_end_input() && !operation.is_history();
    if (!operation.has_input()) continue;
    if (operation.connection_index() != 0) {
      run.other_input += operation.input();
      continue;
    }
    messages.push_back(operation.input());
    if (operation.is_history()) run.history_bytes += operation.input().size();
  }
  run.messages = messages;
  run.send_result = [weak_channel = std::weak_ptr(channel_),
                     request_id = request.request_id()](screening_wire::Result result) {
    screening_wire::ResultBatch batch;
    result.set_request_id(request_id);
    batch.set_has_lost_sessions(result.has_replica_ended());
    *batch.add_results() = std::move(result);
    if (const auto channel = weak_channel.lock()) channel->send_message(batch.SerializeAsString());
  };
  on_run_(std::move(run));
}

}  // namespace tocsin
