#include "observer/linux/observer_client.h"

#include <sys/socket.h>

#include "platform/inet_socket.h"
#include "platform/random.h"
#include "sandbox/linux/confinement/descriptor_message.h"
#include "supervisor/linux/event_dispatch.h"

namespace tocsin {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(20);
constexpr Duration kMessagePollInterval = std::chrono::milliseconds(2);
constexpr Duration kHeartbeatInterval = std::chrono::seconds(2);
constexpr int kMaxMissedHeartbeatCount = 2;

}  // namespace

ObserverClient::ObserverClient(asio::io_context& io_context, SupervisorSettings settings,
                               Connector connect, LiveServiceHandlers handlers)
    : settings_(std::move(settings)),
      connect_(std::move(connect)),
      handlers_(std::make_shared<const LiveServiceHandlers>(std::move(handlers))),
      channel_(io_context),
      timer_(io_context),
      heartbeat_timer_(io_context) {
  call_after_delay(Duration::zero(), &ObserverClient::open_channel);
  send_heartbeat();
}

std::function<void(std::error_code)> ObserverClient::bind_method(Method method) {
  return [this, method, lifetime = std::weak_ptr(lifetime_)](std::error_code error) {
    if (!error && !lifetime.expired()) (this->*method)();
  };
}

void ObserverClient::call_after_delay(Duration delay, Method method) {
  timer_.expires_after(delay);
  timer_.async_wait(bind_method(method));
}

void ObserverClient::open_channel() {
  auto socket = connect_();
  if (!socket) return handle_loss(socket.error().message);
  channel_.assign(socket->release());
  channel_.non_blocking(true);
  send_request(settings_);
  // A new observer keeps its predecessor's holds until its first update. Filters that need a build
  // would never follow, because a held process gets none.
  send_filter_update(
      {.filters = filters_.value_or(ExecutionFilterSet()), .keeps_other_filters = !filters_});
  channel_.async_wait(asio::posix::descriptor_base::wait_read,
                      bind_method(&ObserverClient::receive_event));
}

// After a failure receive_event finds the channel closed, and the next one gets the whole state.
void ObserverClient::send_request(const AgentRequest& request) {
  if (channel_.is_open() && !send_agent_request(channel_.native_handle(), request))
    shutdown(channel_.native_handle(), SHUT_RDWR);
}

// It needs no reply: a Unix socket counts the bytes that its peer has not read.
void ObserverClient::send_heartbeat() {
  if (channel_.is_open() && count_unacknowledged_bytes(channel_.native_handle()) > 0) {
    ++missed_heartbeat_count_;
  } else {
    missed_heartbeat_count_ = 0;
    send_request(Heartbeat{});
  }
  heartbeat_timer_.expires_after(kHeartbeatInterval);
  heartbeat_timer_.async_wait(bind_method(&ObserverClient::send_heartbeat));
}

bool ObserverClient::is_responsive() const {
  return missed_heartbeat_count_ <= kMaxMissedHeartbeatCount;
}

void ObserverClient::update_replica_settings(const ReplicaSettings& settings) {
  settings_.replica = settings;
  send_request(settings_);
}

void ObserverClient::send_filter_update(FilterUpdate update) {
  update.update_id = update_id_ = generate_random_uint64();
  filter_report_.reset();
  send_request(update);
}

void ObserverClient::set_execution_filters(const ExecutionFilterSet& filters) {
  if (std::exchange(filters_, filters) != filters) send_filter_update({.filters = filters});
}

void ObserverClient::add_execution_filter(const BugId& bug_id, const ExecutionFilter& filter) {
  const bool has_sent_filters = filters_.has_value();
  if (!filters_) filters_.emplace();
  filters_->filters[bug_id] = filter;
  ExecutionFilterSet addition = *filters_;
  addition.filters = {{bug_id, filter}};
  send_filter_update({.filters = std::move(addition), .keeps_other_filters = has_sent_filters});
}

void ObserverClient::receive_event() {
  const auto wait_for_event = [this] {
    channel_.async_wait(asio::posix::descriptor_base::wait_read,
                        bind_method(&ObserverClient::receive_event));
  };
  if (!wait_until_readable(channel_.native_handle(), Duration::zero())) return wait_for_event();
  if (!has_complete_message(channel_.native_handle()))
    return call_after_delay(kMessagePollInterval, &ObserverClient::receive_event);
  Result<ServiceEvent> event = receive_service_event(channel_.native_handle());
  if (!event) return handle_loss("the service's observer was lost: " + event.error().message);
  loss_reason_.clear();
  if (auto* service = std::get_if<RunningService>(&*event)) {
    service->replica_spec =
        remove_private_directories(service->replica_spec, settings_.private_paths);
  }
  if (const auto* report = std::get_if<FilterReport>(&*event);
      report != nullptr && filters_ && report->update_id == update_id_) {
    filter_report_ = *report;
  }
  wait_for_event();
  dispatch_event(handlers_, *event);
}

void ObserverClient::handle_loss(const std::string& reason) {
  channel_.close();
  filter_report_.reset();
  call_after_delay(kRetryDelay, &ObserverClient::open_channel);
  if (!reason.empty() && std::exchange(loss_reason_, reason) != reason)
    dispatch_event(handlers_, ServiceStop{reason});
}

}  // namespace tocsin
