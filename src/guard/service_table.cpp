#include "guard/service_table.h"

#include <algorithm>

namespace tocsin {
namespace {

// For the standard streams, the event loop, the agent's channel and a reconfiguration.
constexpr std::size_t kReservedDescriptorCount = 16;
constexpr Duration kListenRetryDelay = std::chrono::milliseconds(50);

bool has_same_socket(const ListenerSettings& left, const ListenerSettings& right) {
  return left.protocol == right.protocol && left.listen == right.listen;
}

bool has_same_backend(const ListenerSettings& left, const ListenerSettings& right) {
  return left.protocol == right.protocol && left.backend_port == right.backend_port;
}

std::size_t count_proxy_listeners(const GuardServiceSettings& settings) {
  return settings.data_path == DataPath::Proxy ? settings.count_listeners() : 0;
}

bool keeps_socket(const GuardServiceSettings& settings, const ListenerSettings& other) {
  for (std::size_t index = 0; index < count_proxy_listeners(settings); ++index) {
    if (has_same_socket(settings.get_listener(index), other)) return true;
  }
  return false;
}

bool uses_port(const GuardServiceSettings& settings, const ListenerSettings& other) {
  for (std::size_t index = 0; index < count_proxy_listeners(settings); ++index) {
    const ListenerSettings listener = settings.get_listener(index);
    if (listener.protocol == other.protocol && listener.listen.port == other.listen.port)
      return true;
  }
  return false;
}

std::size_t get_descriptors_per_session(const ServiceContext& service) {
  if (service.kernel_path != nullptr) return 0;
  return service.settings.protocol == Protocol::Tcp || !service.settings.extra_listeners.empty()
             ? 2
             : 1;
}

Result<FileDescriptor> open_public_socket(const ListenerSettings& settings) {
  TOCSIN_ASSIGN_OR_RETURN(address, to_socket_address(settings.listen));
  return open_listener(settings.protocol, address);
}

}  // namespace

ServiceTable::Port::Port(ServiceContext& service, std::size_t listener_index,
                         std::function<void()> on_error_change)
    : settings(service.settings.get_listener(listener_index)),
      listener(settings.protocol == Protocol::Tcp ? make_tcp_listener(service, listener_index)
                                                  : make_udp_listener(service, listener_index)),
      report_error_change(std::move(on_error_change)),
      retry_timer(service.resources.loop, [this] { adopt_socket(open_public_socket(settings)); }) {}

void ServiceTable::Port::adopt_socket(Result<FileDescriptor> socket) {
  const Result<> result = std::move(socket).and_then(
      [this](FileDescriptor descriptor) { return listener->open_socket(std::move(descriptor)); });
  error = result ? "" : result.error().message;
  report_error_change();
  if (result) return retry_timer.cancel();
  retry_timer.start(kListenRetryDelay);
}

void ServiceTable::Service::update_listen_error() {
  const auto port =
      std::ranges::find_if(ports, [](const auto& entry) { return !entry->error.empty(); });
  context.listen_error = port == ports.end() ? "" : (*port)->error;
}

// A position identifies nothing: removing a listener moves those after it.
std::vector<ServiceTable::Port*> ServiceTable::Service::match_ports(
    const GuardServiceSettings& settings) const {
  std::vector<Port*> matches(count_proxy_listeners(settings));
  for (const auto is_match : {has_same_socket, has_same_backend}) {
    for (std::size_t index = 0; index < matches.size(); ++index) {
      for (const auto& port : ports) {
        if (matches[index] == nullptr && std::ranges::count(matches, port.get()) == 0 &&
            is_match(port->settings, settings.get_listener(index)))
          matches[index] = port.get();
      }
    }
  }
  return matches;
}

void ServiceTable::Service::apply_settings(const GuardServiceSettings& settings) {
  std::vector<std::unique_ptr<Port>> kept_ports;
  for (const Port* match : match_ports(settings)) {
    kept_ports.push_back(match == nullptr ? nullptr
                                          : std::move(*std::ranges::find(
                                                ports, match, &std::unique_ptr<Port>::get)));
  }
  ports = std::move(kept_ports);
  if (settings.data_path == DataPath::Proxy) {
    kernel_path.reset();
    context.settings = settings;
  } else {
    if (!kernel_path) kernel_path = make_kernel_path(context);
    kernel_path->apply_settings(settings);
  }
  context.kernel_path = kernel_path.get();
  context.check_observe_expiry();
  for (std::size_t index = 0; index < ports.size(); ++index) {
    if (!ports[index])
      ports[index] = std::make_unique<Port>(context, index, [this] { update_listen_error(); });
    ports[index]->settings = settings.get_listener(index);
    ports[index]->listener->set_listener_index(index);
  }
  update_listen_error();
  context.wake_waiting_sessions();
}

ServiceTable::ServiceTable(EventLoop& loop, AgentChannel& agent, OomScore oom_score)
    : transfer_buffer_(std::make_unique_for_overwrite<char[]>(kTransferBufferBytes)),
      workers_(loop),
      memory_budget_(loop, std::bind_front(&ServiceTable::visit_services, this),
                     std::move(oom_score)),
      resources_{loop,
                 agent,
                 {transfer_buffer_.get(), kTransferBufferBytes},
                 [this](const ServiceContext& service) { return compute_session_limit(service); },
                 splice_pipe_,
                 workers_,
                 memory_budget_},
      descriptor_limit_(get_descriptor_limit()) {}

Result<> ServiceTable::apply_configuration(const std::vector<GuardServiceSettings>& configuration,
                                           bool is_reload) {
  SettingsByName target;
  std::map<std::string, tls::Context> tls_contexts;
  for (const GuardServiceSettings& settings : configuration) {
    if (!target.emplace(settings.name, settings).second) {
      return make_error("service \"{}\" is listed twice", settings.name);
    }
    if (settings.data_path == DataPath::Kernel) {
      if (kHasKernelPath) continue;
      return make_error("service \"{}\": data_path=\"kernel\" needs Linux", settings.name);
    }
    if (!settings.tls) continue;
    // A context holds the key of the session tickets that it has issued.
    const ServiceContext* current = find_service(settings.name);
    TOCSIN_ASSIGN_OR_RETURN(context, current != nullptr && current->settings.tls == settings.tls
                                         ? current->tls_context
                                         : tls::create_server_context(*settings.tls));
    tls_contexts[settings.name] = std::move(context);
  }
  const std::vector<Port*> closed_ports = close_conflicting_sockets(target);
  SocketsByName sockets = open_new_sockets(target);
  const auto failure =
      std::find_if(sockets.begin(), sockets.end(), [](const auto& entry) { return !entry.second; });
  if (is_reload && failure != sockets.end()) {
    const auto error =
        make_error("service \"{}\": {}", failure->first.first, failure->second.error().message);
    sockets.clear();
    for (Port* port : closed_ports) port->adopt_socket(open_public_socket(port->settings));
    return error;
  }

  std::erase_if(services_, [&](const auto& entry) { return !target.contains(entry.first); });
  for (const auto& [name, settings] : target) {
    Service& service = services_.try_emplace(name, resources_, settings).first->second;
    service.apply_settings(settings);
    service.context.tls_context = tls_contexts[name];
  }
  for (auto& [key, socket] : sockets) {
    services_.at(key.first).ports.at(key.second)->adopt_socket(std::move(socket));
  }
  return {};
}

// New sockets are opened before old ones close, except where both need the same port.
std::vector<ServiceTable::Port*> ServiceTable::close_conflicting_sockets(
    const SettingsByName& target) {
  std::vector<Port*> closed_ports;
  for (auto& [name, service] : services_) {
    for (const auto& entry : service.ports) {
      Port& port = *entry;
      if (target.contains(name) && keeps_socket(target.at(name), port.settings)) continue;
      if (std::ranges::any_of(
              target, [&](const auto& other) { return uses_port(other.second, port.settings); })) {
        port.listener->close_socket();
        closed_ports.push_back(&port);
      }
    }
  }
  return closed_ports;
}

ServiceTable::SocketsByName ServiceTable::open_new_sockets(const SettingsByName& target) {
  SocketsByName sockets;
  for (const auto& [name, settings] : target) {
    const auto current = services_.find(name);
    for (std::size_t index = 0; index < count_proxy_listeners(settings); ++index) {
      if (current != services_.end() &&
          keeps_socket(current->second.context.settings, settings.get_listener(index)))
        continue;
      sockets.emplace(std::pair(name, index), open_public_socket(settings.get_listener(index)));
    }
  }
  return sockets;
}

ServiceContext* ServiceTable::find_service(const std::string& name) {
  const auto entry = services_.find(name);
  return entry == services_.end() ? nullptr : &entry->second.context;
}

void ServiceTable::visit_services(const std::function<void(ServiceContext&)>& visitor) {
  for (auto& [name, service] : services_) visitor(service.context);
}

// Counting the back-end socket in advance means that an accepted client can always be served. A
// flood on one service leaves each of the others an eighth of its equal share.
std::size_t ServiceTable::compute_session_limit(const ServiceContext& service) const {
  if (service.kernel_path != nullptr) return service.settings.max_connection_count;
  // Each service has a build flag, and each listener a public socket and a diagnostics socket.
  std::size_t unavailable_count = kReservedDescriptorCount + services_.size();
  for (const auto& [name, other] : services_) {
    unavailable_count += 2 * other.ports.size();
    if (&other.context == &service) continue;
    unavailable_count +=
        std::max(other.context.open_session_count * get_descriptors_per_session(other.context),
                 descriptor_limit_ / services_.size() / 8);
  }
  const std::size_t available_count =
      descriptor_limit_ - std::min(descriptor_limit_, unavailable_count);
  return std::min(available_count / get_descriptors_per_session(service),
                  service.settings.max_connection_count);
}

}  // namespace tocsin
