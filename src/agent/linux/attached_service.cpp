#include "agent/linux/attached_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/stop_reasons.h"

namespace tocsin {
namespace {

using loader_wire::Request;

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kLocationCheckInterval = std::chrono::seconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);
constexpr Duration kRestartPollInterval = std::chrono::milliseconds(50);

}  // namespace

AttachedService::AttachedService(asio::io_context& io_context, GuardClient& guard,
                                 Path loader_socket, loader_wire::Service service,
                                 SupervisorSettings settings, LiveServiceHandlers handlers)
    : io_context_(io_context),
      guard_(guard),
      loader_socket_(std::move(loader_socket)),
      service_(std::move(service)),
      settings_(std::move(settings)),
      handlers_(std::move(handlers)) {
  attach_service();
}

Request AttachedService::make_request(Action action) const {
  Request request;
  request.set_action(action);
  *request.mutable_service() = service_;
  return request;
}

void AttachedService::attach_service() {
  if (service_.is_launched() && !cgroup_) {
    // A reload can rename a service, so any stopping one may be using the same data.
    if (has_stopping_supervisor(settings_.instance_directory))
      return schedule_attachment(kMinRetryDelay);
    Result<ServiceCgroup> cgroup = create_service_cgroup(service_.instance(), service_.name());
    if (!cgroup) return retry_attachment(cgroup.error());
    cgroup_ = std::move(*cgroup);
    service_.set_cgroup_directory(cgroup_->directory);
  }
  attachment_.emplace(
      io_context_, loader_socket_, make_request(Request::ATTACH),
      std::bind_front(&AttachedService::handle_attachment, this, service_.is_enforced()),
      [this] { retry_attachment({"the loader has ended"}); });
}

void AttachedService::schedule_attachment(Duration delay) {
  retry_timer_.expires_after(delay);
  retry_timer_.async_wait([this, token = std::weak_ptr(lifetime_token_)](std::error_code error) {
    if (!error && !token.expired()) attach_service();
  });
}

void AttachedService::retry_attachment(const Error& error) {
  is_attached_ = false;
  attachment_.reset();
  observer_request_.reset();
  const std::string message = "it cannot be attached: " + error.message;
  if (std::exchange(error_message_, message) != message)
    spdlog::error("service={}: {}", service_.name(), message);
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  schedule_attachment(retry_delay_);
}

void AttachedService::handle_attachment(bool was_enforced, Result<LoaderReply> reply) {
  if (!reply) return retry_attachment(reply.error());
  is_attached_ = true;
  attached_cgroup_ = reply->response.cgroup_directory();
  error_message_.clear();
  if (is_running_) retry_delay_ = {};
  guard_.set_kernel_channel(service_.name(), std::move(reply->descriptor));
  if (was_enforced != service_.is_enforced()) send_command(Request::SET_MODE);
}

Result<FileDescriptor> AttachedService::take_observer_channel() {
  if (observer_channel_.is_valid()) return std::move(observer_channel_);
  if (is_attached_ && !observer_request_) {
    observer_request_.emplace(io_context_, loader_socket_, make_request(Request::CONNECT_OBSERVER),
                              std::bind_front(&AttachedService::handle_observer_channel, this));
  }
  return make_error("{}", error_message_);
}

void AttachedService::handle_observer_channel(Result<LoaderReply> reply) {
  if (!reply) return retry_attachment(reply.error());
  observer_request_.reset();
  observer_channel_ = std::move(reply->descriptor);
  retry_delay_ = {};
  if (!cgroup_ || command_) return;
  // The launcher knows why a run has ended, but its report may arrive after the next start.
  command_.emplace(io_context_, settings_, cgroup_->directory, [this](const std::string& reason) {
    if (!is_running_) handlers_.on_stopped(reason);
  });
}

LiveServiceHandlers AttachedService::get_observer_handlers() {
  LiveServiceHandlers handlers = handlers_;
  handlers.on_ready = [this](const RunningService& service) {
    is_running_ = true;
    // With the unit's start limit, a few exploits would leave it down.
    if (std::exchange(has_crashed_, false) && service_.is_enforced() && !service_.unit().empty())
      send_command(Request::RESET_START_COUNT);
    handlers_.on_ready(service);
  };
  handlers.on_crash = [this](const ServiceCrash& crash) {
    has_crashed_ = true;
    handlers_.on_crash(crash);
  };
  handlers.on_filter_hit = [this](const ExecutionFilterHit& hit) {
    has_crashed_ |= hit.action == HitAction::EndedProcess;
    handlers_.on_filter_hit(hit);
  };
  handlers.on_stopped = [this](const std::string& reason) {
    // The observer's end follows that report, and is no news.
    if (std::exchange(has_released_files_, reason == kReleasedStopReason)) return;
    if (has_released_files_) return handlers_.on_release();
    is_running_ = false;
    request_restart_after_crash();
    schedule_location_check();
    handlers_.on_stopped(reason);
  };
  return handlers;
}

// A unit whose cgroup is empty may be running in another slice.
void AttachedService::schedule_location_check() {
  if (service_.unit().empty()) return;
  location_timer_.expires_after(kLocationCheckInterval);
  location_timer_.async_wait([this, token = std::weak_ptr(lifetime_token_)](std::error_code error) {
    if (error || token.expired() || is_running_) return;
    location_request_.emplace(
        io_context_, loader_socket_, make_request(Request::CHECK),
        [this](Result<LoaderReply> reply) {
          if (reply && is_attached_ && reply->response.cgroup_directory() != attached_cgroup_)
            retry_attachment({"its unit has moved to another slice"});
          schedule_location_check();
        });
  });
}

void AttachedService::request_restart_after_crash() {
  if (!is_attached_ || !service_.is_enforced() || !service_.unit().ends_with(".service")) return;
  const Request request = make_request(Request::RESTART_AFTER_CRASH);
  restart_request_.emplace(io_context_, loader_socket_, request, [this](Result<LoaderReply> reply) {
    if (!reply) spdlog::error("service={}: {}", service_.name(), reply.error().message);
    if (!reply || !reply->response.is_pending()) return;
    restart_timer_.expires_after(kRestartPollInterval);
    restart_timer_.async_wait(
        [this, token = std::weak_ptr(lifetime_token_)](std::error_code error) {
          if (!error && !token.expired()) request_restart_after_crash();
        });
  });
}

void AttachedService::send_command(Action action) {
  const auto call = commands_.emplace(commands_.end());
  call->emplace(io_context_, loader_socket_, make_request(action),
                [this, call, action](const Result<LoaderReply>& reply) {
                  commands_.erase(call);
                  if (reply) return;
                  if (action == Request::SET_MODE) return retry_attachment(reply.error());
                  spdlog::error("service={}: {}", service_.name(), reply.error().message);
                });
}

void AttachedService::set_stop_timeout(Duration timeout) {
  settings_.stop_timeout = timeout;
  if (command_) command_->set_stop_timeout(timeout);
}

void AttachedService::set_enforced(bool is_enforced) {
  if (service_.is_enforced() == is_enforced) return;
  service_.set_is_enforced(is_enforced);
  if (is_attached_) send_command(Request::SET_MODE);
}

bool AttachedService::restart_service(bool is_forced) {
  if (service_.is_launched()) return command_ && command_->restart_service(is_forced);
  if (!is_attached_ || !is_running_) return false;
  send_command(is_forced ? Request::KILL_AND_RESTART : Request::RESTART);
  return true;
}

}  // namespace tocsin
