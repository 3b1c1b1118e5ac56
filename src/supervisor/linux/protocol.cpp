#include "supervisor/linux/protocol.h"

#include "sandbox/linux/confinement/descriptor_message.h"
#include "sandbox/linux/spec/spec_encoding.h"
#include "supervisor/protocol.pb.h"

namespace tocsin {
namespace {

namespace wire = supervisor_wire;

constexpr std::uint32_t kProtocolVersion = 1;

template <typename Message>
Result<Message> parse_message(const Bytes& payload) {
  Message message;
  if (!message.ParseFromString(payload)) {
    return make_error("supervisor message of payload_bytes={} is malformed", payload.size());
  }
  if (message.version() != kProtocolVersion) {
    return make_error("supervisor message has version={}, expected {}", message.version(),
                      kProtocolVersion);
  }
  return message;
}

void encode_settings(const SupervisorSettings& settings, wire::Settings& message) {
  message.set_name(settings.name);
  message.set_is_udp(settings.protocol == Protocol::Udp);
  message.mutable_command()->Assign(settings.command.begin(), settings.command.end());
  if (settings.backend) {
    message.set_backend_address(settings.backend->address);
    message.set_backend_port(settings.backend->port);
  }
  message.set_working_directory(settings.working_directory);
  message.mutable_environment()->Assign(settings.environment.begin(), settings.environment.end());
  message.mutable_private_paths()->Assign(settings.private_paths.begin(),
                                          settings.private_paths.end());
  message.mutable_private_links()->Assign(settings.private_links.begin(),
                                          settings.private_links.end());
  message.set_stop_timeout_ns(settings.stop_timeout.count());
  message.set_service_port(settings.service_port);
  message.set_proxy_header(settings.proxy_header);
  message.set_has_stopping_predecessor(settings.has_stopping_predecessor);
  *message.mutable_replica() = encode_replica_settings(settings.replica);
}

SupervisorSettings decode_settings(const wire::Settings& message) {
  SupervisorSettings settings{
      .name = message.name(),
      .protocol = message.is_udp() ? Protocol::Udp : Protocol::Tcp,
      .command = {message.command().begin(), message.command().end()},
      .working_directory = message.working_directory(),
      .environment = {message.environment().begin(), message.environment().end()},
      .private_paths = {message.private_paths().begin(), message.private_paths().end()},
      .replica = decode_replica_settings(message.replica()),
      .stop_timeout = Duration(message.stop_timeout_ns()),
      .service_port = static_cast<std::uint16_t>(message.service_port()),
      .proxy_header = message.proxy_header(),
      .has_stopping_predecessor = message.has_stopping_predecessor()};
  settings.private_links = {message.private_links().begin(), message.private_links().end()};
  if (message.backend_port() != 0) {
    settings.backend = {message.backend_address(),
                        static_cast<std::uint16_t>(message.backend_port())};
  }
  return settings;
}

void encode_call(const ExecCall& call, wire::Exec& message) {
  message.set_path(call.path);
  message.mutable_arguments()->Assign(call.arguments.begin(), call.arguments.end());
  if (is_effect_type(call.type)) message.set_effect_type(static_cast<std::uint32_t>(call.type));
}

ExecCall decode_call(const wire::Exec& message) {
  ExecCall call{message.path(), {message.arguments().begin(), message.arguments().end()}};
  if (is_known_violation_type(message.effect_type()))
    call.type = static_cast<ViolationType>(message.effect_type());
  return call;
}

struct EventEncoder {
  void operator()(const RunningService& service) {
    message.set_process_id(service.process_id);
    wire::Ready& ready = *message.mutable_ready();
    ready.set_build_id(Bytes(service.build_id.as_bytes()));
    *ready.mutable_spec() = encode_replica_spec(service.replica_spec, descriptors);
    ready.set_backend_address(service.backend.address);
    ready.set_backend_port(service.backend.port);
    ready.set_tls_error(service.tls_error);
    ready.set_version(service.monitor_version);
    for (const BackendRoute& route : service.routes) {
      wire::Route& entry = *ready.add_routes();
      entry.set_public_address(route.public_address);
      entry.set_backend(to_string(route.backend));
      entry.set_is_udp(route.protocol == Protocol::Udp);
      entry.set_listener_port(route.listener_port);
      entry.set_is_dual_stack(route.is_dual_stack);
      entry.set_is_public(route.is_public);
      entry.set_is_closed(route.is_closed);
      entry.set_is_connected(route.is_connected);
      entry.set_uses_tls(route.uses_tls);
    }
    encode_strings(service.unprotected_ports, ready.mutable_unprotected_ports());
    encode_strings(service.port_warnings, ready.mutable_port_warnings());
    ready.set_start_time_ns(service.start_time.time_since_epoch().count());
    ready.set_carries_build_flag(service.build_flag != nullptr);
    if (service.build_flag) descriptors.push_back(service.build_flag->get_descriptor()->get());
  }

  void operator()(const ServiceCrash& crash) {
    message.set_time_ns(crash.time.time_since_epoch().count());
    message.set_process_id(crash.process_id);
    message.mutable_crash()->set_signal_number(crash.signal_number);
    if (!crash.transfer) return;
    wire::ControlTransfer& transfer = *message.mutable_crash()->mutable_transfer();
    transfer.set_kind(static_cast<std::uint32_t>(crash.transfer->kind));
    transfer.set_target(crash.transfer->target);
    transfer.set_stack_pointer(crash.transfer->stack_pointer);
    transfer.set_branch_address(crash.transfer->branch_address);
    transfer.set_code_location(crash.transfer->code_location);
  }

  void operator()(const ServiceExec& exec) {
    message.set_time_ns(exec.time.time_since_epoch().count());
    message.set_process_id(exec.process_id);
    encode_call({exec.call.path, exec.call.arguments}, *message.mutable_exec());
  }

  void operator()(const Effect& effect) { encode_call(to_call(effect), *message.mutable_exec()); }

  void operator()(const ExecQuery& query) {
    wire::ExecQuery& encoded = *message.mutable_exec_query();
    encoded.set_query_id(query.query_id);
    encoded.set_risk(static_cast<std::uint32_t>(query.risk));
    encode_call(query.call, *encoded.mutable_call());
  }

  void operator()(const ServiceStop& stop) {
    message.set_stop_reason(stop.reason);
    message.set_is_partial_stop(stop.is_partial);
  }

  void operator()(const FilterReport& report) {
    message.mutable_filter_report()->set_update_id(report.update_id);
    for (const auto& [bug_id, reason] : report.failures) {
      wire::FilterReport::Failure& failure = *message.mutable_filter_report()->add_failures();
      failure.set_bug_id(Bytes(bug_id.as_bytes()));
      failure.set_reason(reason);
    }
  }

  void operator()(const ExecutionFilterHit& hit) {
    message.set_process_id(hit.process_id);
    message.mutable_filter_hit()->set_bug_id(Bytes(hit.bug_id.as_bytes()));
    message.mutable_filter_hit()->set_has_ended_process(hit.action == HitAction::EndedProcess);
  }

  wire::SupervisorMessage message;
  std::vector<int> descriptors;
};

Result<ServiceEvent> decode_ready(const wire::Ready& ready, int process_id,
                                  std::vector<FileDescriptor> descriptors) {
  TOCSIN_ASSIGN_OR_RETURN(build_id, BuildId::from_bytes(ready.build_id()));
  std::shared_ptr<const SharedFlag> build_flag;
  if (ready.carries_build_flag() && !descriptors.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(flag, SharedFlag::open(std::move(descriptors.back())));
    build_flag = std::move(flag);
    descriptors.pop_back();
  }
  TOCSIN_ASSIGN_OR_RETURN(spec, decode_replica_spec(ready.spec(), std::move(descriptors)));
  TOCSIN_ASSIGN_OR_RETURN(
      backend, parse_endpoint(to_string(Endpoint{
                   ready.backend_address(), static_cast<std::uint16_t>(ready.backend_port())})));
  if (static_cast<std::size_t>(ready.routes_size()) > kMaxBackendRouteCount)
    return make_error("route_count={} exceeds {}", ready.routes_size(), kMaxBackendRouteCount);
  std::vector<BackendRoute> routes;
  for (const wire::Route& route : ready.routes()) {
    TOCSIN_ASSIGN_OR_RETURN(source, parse_endpoint(to_string(Endpoint{route.public_address(), 1})));
    TOCSIN_ASSIGN_OR_RETURN(target, parse_endpoint(route.backend()));
    routes.push_back({source.address, target, route.is_udp() ? Protocol::Udp : Protocol::Tcp,
                      static_cast<std::uint16_t>(route.listener_port()), route.is_dual_stack(),
                      route.is_public(), route.is_closed(), route.is_connected(),
                      route.uses_tls()});
  }
  return RunningService{build_id,
                        std::move(spec),
                        backend,
                        process_id,
                        build_flag,
                        std::move(routes),
                        {ready.unprotected_ports().begin(), ready.unprotected_ports().end()},
                        escape_bytes(ready.version()),
                        escape_bytes(ready.tls_error()),
                        {ready.port_warnings().begin(), ready.port_warnings().end()},
                        TimePoint(Duration(ready.start_time_ns()))};
}

Result<ServiceEvent> decode_crash(const wire::Crash& message, ServiceCrash crash) {
  crash.signal_number = message.signal_number();
  if (!message.has_transfer()) return crash;
  const wire::ControlTransfer& transfer = message.transfer();
  if (transfer.kind() > static_cast<std::uint32_t>(BranchKind::Jump)) {
    return make_error("control transfer has an unknown kind={}", transfer.kind());
  }
  crash.transfer = {static_cast<BranchKind>(transfer.kind()), transfer.target(),
                    transfer.stack_pointer(), transfer.branch_address(), transfer.code_location()};
  return crash;
}

Result<ServiceEvent> decode_filter_report(const wire::FilterReport& message) {
  FilterReport report{message.update_id()};
  for (const wire::FilterReport::Failure& failure : message.failures()) {
    TOCSIN_ASSIGN_OR_RETURN(bug_id, BugId::from_bytes(failure.bug_id()));
    report.failures[bug_id] = escape_bytes(failure.reason());
  }
  return report;
}

}  // namespace

Result<> send_agent_request(int socket, const AgentRequest& request) {
  wire::AgentMessage message;
  message.set_version(kProtocolVersion);
  if (const auto* settings = std::get_if<SupervisorSettings>(&request)) {
    encode_settings(*settings, *message.mutable_settings());
  } else if (const auto* refusal = std::get_if<SupervisorRefusal>(&request)) {
    message.set_refusal(refusal->reason);
  } else if (const auto* update = std::get_if<FilterUpdate>(&request)) {
    message.mutable_filter_update()->set_update_id(update->update_id);
    message.mutable_filter_update()->set_filters(encode_execution_filter_set(update->filters));
    message.mutable_filter_update()->set_keeps_other_filters(update->keeps_other_filters);
  } else if (const auto* decision = std::get_if<ExecDecision>(&request)) {
    message.mutable_exec_decision()->set_query_id(decision->query_id);
    message.mutable_exec_decision()->set_verdict(static_cast<std::uint32_t>(decision->verdict));
  } else if (std::holds_alternative<Heartbeat>(request)) {
    message.set_heartbeat(true);
  } else {
    message.set_restart(std::get<RestartRequest>(request).is_forced);
  }
  return send_descriptor_message(socket, message.SerializeAsString());
}

Result<AgentRequest> receive_agent_request(int socket) {
  TOCSIN_ASSIGN_OR_RETURN(received, receive_descriptor_message(socket));
  TOCSIN_ASSIGN_OR_RETURN(message, parse_message<wire::AgentMessage>(received.payload));
  if (message.has_settings()) return decode_settings(message.settings());
  if (message.has_refusal()) return SupervisorRefusal{message.refusal()};
  if (message.has_heartbeat()) return Heartbeat{};
  if (message.has_restart()) return RestartRequest{message.restart()};
  if (message.has_filter_update()) {
    TOCSIN_ASSIGN_OR_RETURN(filters,
                            decode_execution_filter_set(message.filter_update().filters()));
    return FilterUpdate{message.filter_update().update_id(), std::move(filters),
                        message.filter_update().keeps_other_filters()};
  }
  if (const wire::ExecDecision& decision = message.exec_decision();
      message.has_exec_decision() &&
      decision.verdict() <= static_cast<std::uint32_t>(ExecVerdict::Pending)) {
    return ExecDecision{decision.query_id(), static_cast<ExecVerdict>(decision.verdict())};
  }
  return make_error("the agent's message has no known body");
}

Result<> send_service_event(int socket, const ServiceEvent& event) {
  EventEncoder encoder;
  encoder.message.set_version(kProtocolVersion);
  std::visit(encoder, event);
  return send_descriptor_message(socket, encoder.message.SerializeAsString(), encoder.descriptors);
}

Result<ServiceEvent> receive_service_event(int socket) {
  return receive_descriptor_message(socket).and_then(decode_service_event);
}

Result<ServiceEvent> decode_service_event(DescriptorMessage received) {
  TOCSIN_ASSIGN_OR_RETURN(message, parse_message<wire::SupervisorMessage>(received.payload));
  const TimePoint time{Duration(message.time_ns())};
  if (message.has_ready()) {
    return decode_ready(message.ready(), message.process_id(), std::move(received.descriptors));
  }
  if (message.has_crash()) return decode_crash(message.crash(), {time, message.process_id()});
  if (message.has_stop_reason())
    return ServiceStop{message.stop_reason(), message.is_partial_stop()};
  if (message.has_filter_report()) return decode_filter_report(message.filter_report());
  if (message.has_filter_hit()) {
    TOCSIN_ASSIGN_OR_RETURN(bug_id, BugId::from_bytes(message.filter_hit().bug_id()));
    const bool has_ended = message.filter_hit().has_ended_process();
    return ExecutionFilterHit{bug_id, has_ended ? HitAction::EndedProcess : HitAction::FailedCall,
                              message.process_id()};
  }
  if (const wire::ExecQuery& query = message.exec_query();
      message.has_exec_query() && query.risk() <= static_cast<std::uint32_t>(CallRisk::Suspect)) {
    return ExecQuery{query.query_id(), decode_call(query.call()),
                     static_cast<CallRisk>(query.risk())};
  }
  if (!message.has_exec()) return make_error("the supervisor's message has no known body");
  const ExecCall call = decode_call(message.exec());
  if (is_effect_type(call.type)) return to_effect(call);
  return ServiceExec{time, message.process_id(), {call.path, call.arguments}};
}

}  // namespace tocsin
