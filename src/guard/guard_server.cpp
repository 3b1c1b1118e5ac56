#include "guard/guard_server.h"

#include "guard/control/guard_wire.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using guard_wire::Command;
using guard_wire::Response;

constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

std::vector<ListenerSettings> list_ports(const Command& command) {
  std::vector<ListenerSettings> ports;
  for (const guard_wire::Route& route : command.routes())
    ports.push_back({.protocol = route.is_udp() ? Protocol::Udp : Protocol::Tcp,
                     .listen = decode_message(route.backend()),
                     .uses_tls = route.uses_tls()});
  return ports;
}

Result<> set_routes(ServiceContext& service, const Command& command) {
  decltype(service.routes) routes;
  for (const guard_wire::Route& route : command.routes()) {
    TOCSIN_ASSIGN_OR_RETURN(target, to_socket_address(decode_message(route.backend())));
    TOCSIN_ASSIGN_OR_RETURN(source, to_socket_address({route.public_address(), target.port()}));
    const auto port = static_cast<std::uint16_t>(route.listener_port());
    routes[{route.is_udp() ? Protocol::Udp : Protocol::Tcp, port != 0 ? port : target.port()}]
        .push_back({source.address(), target, route.is_dual_stack(), route.is_public(),
                    route.is_closed(), route.is_connected()});
  }
  service.routes = std::move(routes);
  ++service.route_generation;
  return {};
}

Result<> set_backend(ServiceContext& service, const Command& command, FileDescriptor flag_file) {
  if (service.kernel_path == nullptr) TOCSIN_RETURN_IF_ERROR(set_routes(service, command));
  const Endpoint endpoint = decode_message(command.backend());
  std::optional<SocketAddress> backend;
  if (!endpoint.address.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(address, to_socket_address(endpoint));
    TOCSIN_ASSIGN_OR_RETURN(
        flag, flag_file.is_valid() ? SharedFlag::open_trusted(std::move(flag_file)) : nullptr);
    backend = address;
    service.gate.build_flag = std::move(flag);
    service.gate.has_filters = true;
    if (service.kernel_path != nullptr)
      service.kernel_path->handle_service_start(list_ports(command));
  }
  if (std::exchange(service.backend, backend) != backend) ++service.backend_generation;
  service.wake_waiting_sessions();
  service.screening.resume_screening();
  return {};
}

void set_gate_deadline(ServiceContext& service, TimePoint Gate::*member, TimePoint deadline) {
  const TimePoint current_time = get_current_time();
  const bool was_expired = std::exchange(service.gate.*member, deadline) <= current_time;
  if (!was_expired || deadline <= current_time) return;
  ++service.screening_generation;
  service.wake_waiting_sessions();
}

Result<> install_filter(ServiceContext& service, const guard_wire::FilterEntry& entry) {
  TOCSIN_ASSIGN_OR_RETURN(filter_id, FilterId::from_bytes(entry.id()));
  TOCSIN_ASSIGN_OR_RETURN(filter, decode_filter(entry.encoding()));
  const std::size_t previous_count = service.filters.size();
  service.filters.add_filter(filter_id, std::move(filter));
  if (service.filters.size() != previous_count) service.screening.handle_new_filter();
  return {};
}

std::vector<ObservedSession> query_sessions(ServiceContext& service, const Command& command) {
  const auto& kernel_path = service.kernel_path;
  if (!command.selects_suspects()) {
    if (kernel_path != nullptr) return kernel_path->get_recent_sessions();
    std::vector<ObservedSession> sessions = service.log.get_recent_sessions(get_current_time());
    service.event_sessions.record_query(get_current_time());
    service.event_sessions.prepend_sessions(sessions);
    return sessions;
  }
  service.event_sessions.dismiss_events(get_current_time());
  const std::vector<Bytes> hints(command.suspect_hints().begin(), command.suspect_hints().end());
  return kernel_path != nullptr ? kernel_path->get_suspect_sessions(hints)
                                : service.log.get_suspect_sessions(hints, get_current_time());
}

Result<> execute_service_command(ServiceContext& service, const Command& command,
                                 Response& response) {
  switch (command.action_case()) {
    case Command::kInstallFilter:
      return install_filter(service, command.install_filter());
    case Command::kRemoveFilter:
      return FilterId::from_bytes(command.remove_filter()).map([&](const FilterId& filter_id) {
        service.filters.remove_filter(filter_id);
        service.screening.handle_filter_removal();
      });
    case Command::kDiscardVerdicts:
      service.screening.restart_screeners();
      return {};
    case Command::kScreeningPolicy: {
      const guard_wire::ScreeningPolicy& policy = command.screening_policy();
      service.screening.set_coverage(
          {policy.is_covered(), policy.is_checked(), policy.has_live_hit()});
      return {};
    }
    case Command::kOverrideDeadline:
      set_gate_deadline(service, &Gate::override_deadline,
                        TimePoint(Duration(command.override_deadline())));
      return {};
    case Command::kCheckedStart:
      service.gate.checked_start_time = TimePoint(Duration(command.checked_start().time_ns()));
      service.gate.has_filters = command.checked_start().has_filters();
      return {};
    case Command::kVerdict:
      service.screening.apply_verdict(command.verdict().screening_id(),
                                      decode_message(command.verdict()));
      return {};
    case Command::kQuerySessions:
      encode_messages(query_sessions(service, command), response.mutable_sessions());
      return {};
    case Command::kQueryFilterHits:
      encode_messages(service.blocks.get_filter_hits(), response.mutable_filter_hits());
      return {};
    default:
      return make_error("the command is unknown to this guard; restart it after an upgrade");
  }
}

}  // namespace

GuardServer::GuardServer(OomScore oom_score)
    : agent_(loop_, {[this](const Command& command) { handle_command(command); },
                     [this] { handle_agent_close(); }}),
      agent_listener_(loop_, [this](EventLoop::Readiness) { accept_agent(); }),
      accept_retry_timer_(loop_, [this] { agent_listener_.set_enabled(true); }),
      services_(loop_, agent_, std::move(oom_score)) {}

Result<> GuardServer::run_as_child(FileDescriptor channel) {
  return agent_.open(std::move(channel)).map([this] { loop_.run(); });
}

Result<> GuardServer::run_detached(FileDescriptor agent_listener,
                                   LocalPeerInspector peer_inspector) {
  peer_inspector_ = std::move(peer_inspector);
  return agent_listener_.open(std::move(agent_listener), EventLoop::Trigger::WhileReadable)
      .map([this] { loop_.run(); });
}

// The next agent waits in the backlog until this one has gone.
void GuardServer::accept_agent() {
  agent_listener_.set_enabled(false);
  SocketResult<FileDescriptor> channel = accept_client(agent_listener_.get_descriptor(), nullptr);
  if (channel && peer_inspector_->is_isolated_service(channel->get()))
    return agent_listener_.set_enabled(true);
  if (!channel || !agent_.open(std::move(*channel))) accept_retry_timer_.start(kAcceptRetryDelay);
  is_new_agent_ = true;
}

void GuardServer::handle_agent_close() {
  if (!agent_listener_.is_open()) return loop_.stop();
  agent_listener_.set_enabled(true);
  services_.visit_services([](ServiceContext& service) { service.screening.restart_screeners(); });
}

void GuardServer::handle_command(const Command& command) {
  // A connection that sends nothing, such as a second guard's test of the socket, changes nothing.
  if (std::exchange(is_new_agent_, false)) {
    lease_deadline_ = {};
    is_configured_ = false;
    services_.visit_services([](ServiceContext& service) {
      service.gate = {};
      service.filters.remove_all_filters();
      service.screening.handle_filter_removal();
    });
  }
  guard_wire::Report report;
  const Result<> result = execute_command(command, *report.mutable_response());
  services_.visit_services([&](ServiceContext& service) {
    if (service.kernel_path != nullptr &&
        (command.service().empty() || command.service() == service.settings.name))
      service.kernel_path->publish_state();
  });
  if (!result) report.mutable_response()->set_error(result.error().message);
  if (command.needs_response()) {
    agent_.send_report(report);
  } else if (!result && diagnostic_limiter_.admit_event(get_current_time())) {
    fmt::print(stderr, "tocsin-guard: {}\n", escape_bytes(result.error().message));
  }
}

Result<> GuardServer::execute_command(const Command& command, Response& response) {
  if (command.has_configure()) return configure_services(command.configure());
  if (command.has_lease_deadline()) {
    const guard_wire::PartialLease& partial = command.partial_lease();
    closed_services_ = {partial.closed_services().begin(), partial.closed_services().end()};
    set_lease_deadline(TimePoint(Duration(std::max(command.lease_deadline(), partial.deadline()))));
    return {};
  }
  if (command.has_memory_limit_bytes()) {
    services_.get_memory_budget().set_limit(command.memory_limit_bytes());
    return {};
  }
  if (command.has_query_status()) {
    services_.visit_services([&](const ServiceContext& service) {
      *response.add_statuses() = encode_message(service.get_status());
    });
    return {};
  }
  FileDescriptor descriptor =
      command.carries_descriptor() ? agent_.take_descriptor() : FileDescriptor();
  ServiceContext* service = services_.find_service(command.service());
  if (service == nullptr) return make_error("service \"{}\" is not configured", command.service());
  if (command.has_backend()) return set_backend(*service, command, std::move(descriptor));
  if (command.has_kernel_channel()) {
    if (service->kernel_path != nullptr)
      return service->kernel_path->open_channel(std::move(descriptor));
    return make_error("service \"{}\" has data_path=\"proxy\"", command.service());
  }
  if (command.has_screener()) {
    service->screening.attach_screener(command.screener(), std::move(descriptor));
    return {};
  }
  return execute_service_command(*service, command, response);
}

Result<> GuardServer::configure_services(const guard_wire::Configuration& message) {
  if (message.version() != kGuardProtocolVersion &&
      message.version() != kKernelPathProtocolVersion) {
    return make_error("the agent has protocol version={} and the guard has {}; restart the guard",
                      message.version(), kGuardProtocolVersion);
  }
  std::vector<GuardServiceSettings> configuration;
  for (const guard_wire::ServiceSettings& entry : message.services()) {
    Result<GuardServiceSettings> settings = decode_message(entry);
    if (!settings) return make_error("service \"{}\": {}", entry.name(), settings.error().message);
    configuration.push_back(std::move(*settings));
  }
  Result<> result =
      services_.apply_configuration(configuration, std::exchange(is_configured_, true));
  set_lease_deadline(lease_deadline_);
  return result;
}

void GuardServer::set_lease_deadline(TimePoint deadline) {
  lease_deadline_ = deadline;
  services_.visit_services([&](ServiceContext& service) {
    const bool is_closed = closed_services_.contains(service.settings.name);
    set_gate_deadline(service, &Gate::lease_deadline, is_closed ? TimePoint() : deadline);
  });
}

}  // namespace tocsin
