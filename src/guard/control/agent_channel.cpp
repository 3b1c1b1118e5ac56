#include "guard/control/agent_channel.h"

#include <array>

#include "platform/descriptor_transfer.h"
#include "platform/message_framing.h"

namespace tocsin {

AgentChannel::AgentChannel(EventLoop& loop, Handlers handlers)
    : handlers_(std::move(handlers)),
      socket_(loop, [this] { transfer_messages(); }),
      continuation_timer_(loop, [this] { transfer_messages(); }) {}

void AgentChannel::send_report(const guard_wire::Report& report) {
  if (!is_open()) return;
  Bytes message;
  append_framed_message(message, report.SerializeAsString());
  socket_.send(message);
}

void AgentChannel::transfer_messages() {
  socket_.flush();
  const bool has_input_ended = !receive_input();
  const Result<> result = deliver_commands();
  if (!result) fmt::print(stderr, "tocsin-guard: {}\n", result.error().message);
  if (result && !has_input_ended) return;
  continuation_timer_.cancel();
  socket_.close();
  input_.clear();
  descriptors_.clear();
  handlers_.on_close();
}

// Returns false at the end of the input.
bool AgentChannel::receive_input() {
  std::array<char, 65536> buffer;
  for (std::size_t total_bytes = 0; total_bytes < buffer.size();) {
    const SocketResult<std::size_t> length = receive_some_with_descriptors(
        socket_.get_descriptor(), buffer, descriptors_, /*may_block=*/false);
    if (!length) return length.error() == SocketError::WouldBlock;
    if (*length == 0) return false;
    input_.append(buffer.data(), *length);
    total_bytes += *length;
  }
  continuation_timer_.start();
  return true;
}

FileDescriptor AgentChannel::take_descriptor() {
  if (descriptors_.empty()) return {};
  FileDescriptor descriptor = std::move(descriptors_.front());
  descriptors_.erase(descriptors_.begin());
  return descriptor;
}

Result<> AgentChannel::deliver_commands() {
  ByteView remaining = input_;
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(payload, take_framed_message(remaining, kMaxLocalMessageBytes));
    if (!payload) break;
    guard_wire::Command command;
    if (!command.ParseFromArray(payload->data(), static_cast<int>(payload->size()))) {
      return make_error("the agent sent an invalid message of {} bytes", payload->size());
    }
    handlers_.on_command(command);
  }
  if (remaining.size() < input_.size()) Bytes(remaining).swap(input_);
  return {};
}

}  // namespace tocsin
