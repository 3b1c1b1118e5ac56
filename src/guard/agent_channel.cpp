#include "guard/agent_channel.h"

#include <array>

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
  std::array<char, 65536> buffer;
  input_ += socket_.receive(buffer);
  const Result<> result = deliver_commands();
  if (!result) fmt::print(stderr, "tocsin-guard: {}\n", result.error().message);
  if (!result || socket_.has_input_ended()) {
    socket_.close();
    input_.clear();
    handlers_.on_close();
  } else if (socket_.is_readable()) {
    continuation_timer_.start();
  }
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
