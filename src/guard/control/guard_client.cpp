#include "guard/control/guard_client.h"

#include <algorithm>
#include <asio/post.hpp>
#include <deque>
#include <map>
#include <memory_resource>
#include <unordered_set>

#include "guard/control/guard_link.h"
#include "guard/control/guard_wire.h"

namespace tocsin {
namespace {

using guard_wire::Command;
using guard_wire::Report;
using guard_wire::Response;
using ResponseHandler = std::function<void(const Response&)>;

Command make_command(const std::string& service) {
  Command command;
  command.set_service(service);
  return command;
}

Command make_filter_command(const std::string& service, ByteView filter_id, Bytes encoding) {
  Command command = make_command(service);
  command.mutable_install_filter()->set_id(Bytes(filter_id));
  command.mutable_install_filter()->set_encoding(std::move(encoding));
  return command;
}

Result<> to_result(const Response& response) {
  if (response.error().empty()) return {};
  return make_error("{}", escape_bytes(response.error(), 1024));
}

ResponseHandler adapt_handler(GuardClient::CompletionHandler handler) {
  return [handler = std::move(handler)](const Response& response) {
    if (handler) handler(to_result(response));
  };
}

// Whether the command changes state that survives a restart of the guard.
bool is_update(const Command& command) {
  return command.has_configure() || command.has_install_filter() || command.has_remove_filter();
}

// Sends Inconclusive if it is destroyed unused, so that no screening slot of the guard leaks.
class PendingVerdict {
 public:
  explicit PendingVerdict(GuardClient::VerdictSender sender) : sender_(std::move(sender)) {}
  PendingVerdict(const PendingVerdict&) = delete;
  PendingVerdict& operator=(const PendingVerdict&) = delete;
  ~PendingVerdict() { send_verdict({}); }

  void send_verdict(const ScreeningVerdict& verdict) {
    if (sender_) std::exchange(sender_, nullptr)(verdict);
  }

 private:
  GuardClient::VerdictSender sender_;
};

}  // namespace

class GuardClient::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(asio::io_context& io_context, GuardClientOptions options, Handlers handlers)
      : io_context_(io_context),
        handlers_(std::move(handlers)),
        link_(std::make_shared<GuardLink>(
            io_context, std::move(options),
            GuardLink::Handlers{
                [this] { restore_state(); },
                [this](const Report& report) { shared_from_this()->handle_report(report); },
                [this](const Error& reason) { shared_from_this()->handle_close(reason); }})) {
    link_->schedule_open();
  }

  GuardLink& get_link() { return *link_; }
  [[nodiscard]] bool is_connected() const { return state_ == State::Connected; }

  void send_request(Command command, ResponseHandler handler) {
    if (state_ == State::Lost && !link_->is_open() && !is_update(command)) {
      return fail_query(std::move(handler));
    }
    command.set_needs_response(true);
    link_->send_command(command);
    requests_.push_back({std::move(command), std::move(handler)});
  }

  // For a command that can open a gate. Only the latest of its kind matters.
  void send_gate_command(const Command& command,
                         const std::shared_ptr<const FileDescriptor>& descriptor = nullptr) {
    gate_commands_[{command.service(), command.action_case()}] = {command, descriptor};
    if (!descriptor && link_->needs_liveness_check())
      return send_request(command, adapt_handler({}));
    link_->send_command(command, descriptor);
  }

 private:
  enum class State : std::uint8_t { Starting, Connected, Lost };

  struct Request {
    Command command;
    ResponseHandler handler;  // Empty if the request restores acknowledged state.
  };

  struct GateCommand {
    Command command;
    std::shared_ptr<const FileDescriptor> descriptor;
  };

  void restore_state() {
    std::deque<Request> unanswered_requests = std::exchange(requests_, {});
    if (configuration_) send_request(*configuration_, nullptr);
    for (const auto& [service, bug_ids] : filters_) {
      for (const BugId& bug_id : bug_ids) {
        send_request(
            make_filter_command(service, bug_id.as_bytes(), handlers_.load_filter(service, bug_id)),
            nullptr);
      }
    }
    for (const Request& request : unanswered_requests) link_->send_command(request.command);
    // They stay in place: at start-up, moving thousands of them would fragment the heap.
    std::move(requests_.rbegin(), requests_.rend(), std::front_inserter(unanswered_requests));
    requests_ = std::move(unanswered_requests);
    for (const auto& [key, entry] : gate_commands_)
      link_->send_command(entry.command, entry.descriptor);
  }

  // Another process can have taken a port meanwhile. A newer configuration may avoid that port.
  void retry_restoration(const Error& reason) {
    if (const Command* command = find_pending_configuration()) record_update(*command);
    link_->restart(reason);
  }

  [[nodiscard]] const Command* find_pending_configuration() const {
    const auto match = std::find_if(requests_.rbegin(), requests_.rend(), [](const auto& request) {
      return request.command.has_configure();
    });
    return match == requests_.rend() ? nullptr : &match->command;
  }

  void handle_report(const Report& report) {
    if (report.has_response()) {
      handle_response(report.response());
    } else if (report.has_screening_request()) {
      handle_screening_request(report);
    } else if (report.has_screener_request()) {
      handle_screener_request(report);
    } else if (report.has_shadow_sample() && handlers_.on_shadow_sample) {
      handlers_.on_shadow_sample(report.service(), decode_message(report.shadow_sample()));
    } else if (report.has_block() && handlers_.on_block) {
      handlers_.on_block(report.service(), decode_message(report.block()));
    }
  }

  void handle_response(const Response& response) {
    const Request request = std::move(requests_.front());
    requests_.pop_front();
    if (response.error().empty()) {
      state_ = State::Connected;
      record_update(request.command);
    }
    if (request.handler) return request.handler(response);
    if (const Result<> result = to_result(response); !result) retry_restoration(result.error());
  }

  void record_update(const Command& command) {
    if (command.has_install_filter()) {
      filters_[command.service()].insert(BugId::from_bytes(command.install_filter().id()).value());
    } else if (command.has_remove_filter()) {
      filters_[command.service()].erase(BugId::from_bytes(command.remove_filter()).value());
    } else if (command.has_configure()) {
      configuration_ = command;
      forget_removed_services();
    }
  }

  void forget_removed_services() {
    const auto& services = configuration_->configure().services();
    const auto is_removed = [&](const std::string& name) {
      return !name.empty() && std::none_of(services.begin(), services.end(),
                                           [&](const auto& item) { return item.name() == name; });
    };
    std::erase_if(filters_, [&](const auto& entry) { return is_removed(entry.first); });
    // Gate commands are recorded when sent, so they can belong to a pending configuration.
    if (find_pending_configuration() == nullptr) {
      std::erase_if(gate_commands_,
                    [&](const auto& entry) { return is_removed(entry.first.first); });
    }
  }

  void handle_screening_request(const Report& report) {
    const auto pending = std::make_shared<PendingVerdict>(
        [weak_self = weak_from_this(), close_count = close_count_, service = report.service(),
         screening_id = report.screening_id()](const ScreeningVerdict& verdict) {
          const auto self = weak_self.lock();
          // A restarted guard reuses screening IDs for other sessions.
          if (!self || self->close_count_ != close_count) return;
          Command command = make_command(service);
          *command.mutable_verdict() = encode_message(verdict);
          command.mutable_verdict()->set_screening_id(screening_id);
          self->link_->send_command(command);
        });
    if (!handlers_.on_screening_request) return;
    handlers_.on_screening_request(
        report.service(), decode_message(report.screening_request()),
        [pending](const ScreeningVerdict& verdict) { pending->send_verdict(verdict); });
  }

  void handle_screener_request(const Report& report) {
    Command command = make_command(report.service());
    command.set_screener(report.screener_request());
    std::shared_ptr<const FileDescriptor> channel;
    if (handlers_.start_screener) {
      if (Result<FileDescriptor> result = handlers_.start_screener(report.service()))
        channel = std::make_shared<const FileDescriptor>(std::move(*result));
    }
    command.set_carries_descriptor(channel != nullptr);
    link_->send_command(command, std::move(channel));
  }

  void handle_close(const Error& reason) {
    ++close_count_;
    close_reason_ = reason;
    for (Request& request : std::exchange(requests_, {})) {
      if (!request.handler) continue;
      if (is_update(request.command)) {
        requests_.push_back(std::move(request));
      } else {
        fail_query(std::move(request.handler));
      }
    }
    if (std::exchange(state_, State::Lost) != State::Lost && handlers_.on_guard_lost) {
      handlers_.on_guard_lost(reason);
    }
  }

  void fail_query(ResponseHandler handler) {
    Response response;
    response.set_error("the guard is not running: " + close_reason_.message);
    asio::post(io_context_, [weak_self = weak_from_this(), handler = std::move(handler), response] {
      if (!weak_self.expired()) handler(response);
    });
  }

  asio::io_context& io_context_;
  Handlers handlers_;
  std::shared_ptr<GuardLink> link_;
  State state_ = State::Starting;
  std::uint64_t close_count_ = 0;
  Error close_reason_;
  std::deque<Request> requests_;  // Unanswered, oldest first.

  // Among the freed requests, each small node would keep a page of the heap resident.
  std::pmr::unsynchronized_pool_resource filter_memory_;

  // What a new guard receives. Each key starts with the service's name.
  std::optional<Command> configuration_;
  std::pmr::map<std::string, std::pmr::unordered_set<BugId>> filters_{&filter_memory_};
  std::map<std::pair<std::string, Command::ActionCase>, GateCommand> gate_commands_;
};

GuardClient::GuardClient(asio::io_context& io_context, GuardClientOptions options,
                         Handlers handlers)
    : implementation_(
          std::make_shared<Implementation>(io_context, std::move(options), std::move(handlers))) {}

GuardClient::~GuardClient() { implementation_->get_link().stop(); }

void GuardClient::configure(const std::vector<GuardServiceSettings>& services,
                            CompletionHandler handler) {
  Command command;
  const bool has_attached_service =
      std::ranges::count(services, DataPath::Kernel, &GuardServiceSettings::data_path) > 0;
  command.mutable_configure()->set_version(has_attached_service ? kKernelPathProtocolVersion
                                                                : kGuardProtocolVersion);
  encode_messages(services, command.mutable_configure()->mutable_services());
  implementation_->send_request(std::move(command), adapt_handler(std::move(handler)));
}

void GuardClient::set_kernel_channel(const std::string& service, FileDescriptor channel) {
  Command command = make_command(service);
  command.mutable_kernel_channel();
  command.set_carries_descriptor(true);
  implementation_->send_gate_command(command,
                                     std::make_shared<const FileDescriptor>(std::move(channel)));
}

void GuardClient::set_backend(const std::string& service, const std::optional<Endpoint>& backend,
                              const std::shared_ptr<const SharedFlag>& build_flag,
                              const std::vector<BackendRoute>& routes) {
  Command command = make_command(service);
  *command.mutable_backend() = encode_message(backend.value_or(Endpoint()));
  for (const BackendRoute& route : routes) {
    guard_wire::Route& entry = *command.add_routes();
    entry.set_public_address(route.public_address);
    *entry.mutable_backend() = encode_message(route.backend);
    entry.set_is_udp(route.protocol == Protocol::Udp);
    entry.set_listener_port(route.listener_port);
    entry.set_is_dual_stack(route.is_dual_stack);
    entry.set_is_public(route.is_public);
    entry.set_is_closed(route.is_closed);
    entry.set_is_connected(route.is_connected);
    entry.set_uses_tls(route.uses_tls);
  }
  command.set_carries_descriptor(build_flag != nullptr);
  implementation_->send_gate_command(command, build_flag ? build_flag->get_descriptor() : nullptr);
}

void GuardClient::set_checked_start(const std::string& service, TimePoint start_time,
                                    bool has_filters) {
  Command command = make_command(service);
  command.mutable_checked_start()->set_time_ns(start_time.time_since_epoch().count());
  command.mutable_checked_start()->set_has_filters(has_filters);
  implementation_->send_gate_command(command);
}

void GuardClient::set_lease_deadline(TimePoint deadline,
                                     const std::vector<std::string>& closed_services) {
  Command command;
  command.set_lease_deadline(closed_services.empty() ? deadline.time_since_epoch().count() : 0);
  if (!closed_services.empty()) {
    guard_wire::PartialLease& partial = *command.mutable_partial_lease();
    partial.set_deadline(deadline.time_since_epoch().count());
    partial.mutable_closed_services()->Assign(closed_services.begin(), closed_services.end());
  }
  implementation_->send_gate_command(command);
}

void GuardClient::set_gate_override(const std::string& service, TimePoint deadline) {
  Command command = make_command(service);
  command.set_override_deadline(deadline.time_since_epoch().count());
  implementation_->send_gate_command(command);
}

void GuardClient::set_memory_limit(std::uint64_t limit_bytes) {
  Command command;
  command.set_memory_limit_bytes(limit_bytes);
  implementation_->send_gate_command(command);
}

void GuardClient::add_filter(const std::string& service, const BugId& bug_id, Bytes encoded_filter,
                             CompletionHandler handler) {
  implementation_->send_request(
      make_filter_command(service, bug_id.as_bytes(), std::move(encoded_filter)),
      adapt_handler(std::move(handler)));
}

void GuardClient::remove_filter(const std::string& service, const BugId& bug_id,
                                CompletionHandler handler) {
  Command command = make_command(service);
  command.set_remove_filter(Bytes(bug_id.as_bytes()));
  implementation_->send_request(std::move(command), adapt_handler(std::move(handler)));
}

void GuardClient::discard_verdicts(const std::string& service) {
  Command command = make_command(service);
  command.mutable_discard_verdicts();
  implementation_->get_link().send_command(command);
}

void GuardClient::set_screening_policy(const std::string& service,
                                       const ScreeningCoverage& policy) {
  Command command = make_command(service);
  guard_wire::ScreeningPolicy& message = *command.mutable_screening_policy();
  message.set_is_covered(policy.is_covered);
  message.set_is_checked(policy.is_checked);
  message.set_has_live_hit(policy.has_live_hit);
  implementation_->send_gate_command(command);
}

void GuardClient::get_recent_sessions(const std::string& service,
                                      std::function<void(std::vector<ObservedSession>)> handler) {
  Command command = make_command(service);
  command.mutable_query_sessions();
  implementation_->send_request(command, [handler = std::move(handler)](const Response& response) {
    if (handler) handler(decode_messages(response.sessions()));
  });
}

void GuardClient::get_suspect_sessions(const std::string& service, const std::vector<Bytes>& hints,
                                       std::function<void(std::vector<ObservedSession>)> handler) {
  Command command = make_command(service);
  command.mutable_query_sessions();
  command.set_selects_suspects(true);
  command.mutable_suspect_hints()->Assign(hints.begin(), hints.end());
  implementation_->send_request(command, [handler = std::move(handler)](const Response& response) {
    handler(decode_messages(response.sessions()));
  });
}

void GuardClient::get_status(std::function<void(Result<std::vector<GuardServiceStatus>>)> handler) {
  Command command;
  command.mutable_query_status();
  implementation_->send_request(command, [handler = std::move(handler)](const Response& response) {
    if (!handler) return;
    handler(to_result(response).map([&] { return decode_messages(response.statuses()); }));
  });
}

void GuardClient::get_filter_hits(const std::string& service,
                                  std::function<void(Result<std::vector<FilterHits>>)> handler) {
  Command command = make_command(service);
  command.mutable_query_filter_hits();
  implementation_->send_request(command, [handler = std::move(handler)](const Response& response) {
    if (!handler) return;
    handler(to_result(response).map([&] { return decode_messages(response.filter_hits()); }));
  });
}

bool GuardClient::is_connected() const { return implementation_->is_connected(); }

std::optional<int> GuardClient::get_guard_pid() const {
  return implementation_->get_link().get_pid();
}

}  // namespace tocsin
