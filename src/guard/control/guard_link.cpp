#include "guard/control/guard_link.h"

#include <algorithm>

#include "platform/clock.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);
// The response timeout is counted in intervals, so that a pause of the whole host uses only one.
constexpr int kLivenessIntervalCount = 10;

}  // namespace

GuardLink::GuardLink(asio::io_context& io_context, GuardClientOptions options, Handlers handlers)
    : io_context_(io_context),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      timer_(io_context) {
  if (options_.guard_command.empty())
    options_.guard_command = {get_sibling_path("tocsin-guard").string()};
}

void GuardLink::schedule_open() {
  start_timer(retry_delay_, &GuardLink::open_channel);
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
}

void GuardLink::stop() {
  is_stopped_ = true;
  channel_.reset();
  child_.reset();
}

void GuardLink::restart(const Error& reason) {
  if (is_open() && get_current_time() - open_time_ > kMaxRetryDelay) retry_delay_ = {};
  channel_.reset();
  child_.reset();
  outstanding_response_count_ = 0;
  schedule_open();
  handlers_.on_close(reason);
}

void GuardLink::send_command(const guard_wire::Command& command,
                             std::shared_ptr<const FileDescriptor> descriptor) {
  if (!is_open()) return;
  channel_->send_message(command.SerializeAsString(), std::move(descriptor));
  if (command.needs_response() && outstanding_response_count_++ == 0) {
    silent_interval_count_ = 0;
    check_liveness();
  }
}

bool GuardLink::needs_liveness_check() const {
  return is_open() && outstanding_response_count_ == 0 &&
         get_current_time() - last_report_time_ > options_.response_timeout / 2;
}

std::optional<int> GuardLink::get_pid() const {
  return child_ ? std::optional(child_->get_pid()) : std::nullopt;
}

Result<FileDescriptor> GuardLink::open_socket() {
  if (!options_.socket_path.empty()) return connect_local_socket(options_.socket_path);
  TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
  const SpawnOptions spawn_options{options_.guard_command,
                                   {{kChannelDescriptor, sockets.second.get()}}};
  TOCSIN_ASSIGN_OR_RETURN(child, ChildProcess::spawn(spawn_options));
  child_ = std::move(child);
  return std::move(sockets.first);
}

void GuardLink::open_channel() {
  Result<FileDescriptor> socket = open_socket();
  if (!socket) return restart(socket.error());
  open_time_ = get_current_time();
  channel_ = std::make_unique<MessageChannel>(
      io_context_, std::move(*socket),
      MessageChannel::Handlers{
          [this](ByteView payload) { shared_from_this()->handle_message(payload); },
          [this](const Error& reason) { shared_from_this()->restart(reason); }});
  handlers_.on_open();
}

void GuardLink::handle_message(ByteView payload) {
  guard_wire::Report report;
  if (!report.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      (report.has_response() && outstanding_response_count_ == 0)) {
    return restart({fmt::format("the guard sent an invalid message of {} bytes", payload.size())});
  }
  if (report.has_response()) --outstanding_response_count_;
  last_report_time_ = get_current_time();
  silent_interval_count_ = 0;
  handlers_.on_report(report);
}

void GuardLink::check_liveness() {
  if (outstanding_response_count_ == 0) return;
  if (silent_interval_count_++ == kLivenessIntervalCount) {
    return restart({fmt::format("the guard did not answer within response_timeout={}ms",
                                to_milliseconds(options_.response_timeout))});
  }
  start_timer(options_.response_timeout / kLivenessIntervalCount, &GuardLink::check_liveness);
}

void GuardLink::start_timer(Duration delay, void (GuardLink::*handler)()) {
  timer_.expires_after(delay);
  // Asio cannot cancel a wait that has already expired, so each wait carries a generation.
  timer_.async_wait([weak_self = weak_from_this(), generation = ++timer_generation_,
                     handler](std::error_code /*error*/) {
    const auto self = weak_self.lock();
    if (self && !self->is_stopped_ && generation == self->timer_generation_) (*self.*handler)();
  });
}

}  // namespace tocsin
