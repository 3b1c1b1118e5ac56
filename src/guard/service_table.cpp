#include "guard/service_table.h"

#include <algorithm>

namespace tocsin {
namespace {

// For the standard streams, the event loop, the agent's channel and a reconfiguration.
constexpr std::size_t kReservedDescriptorCount = 16;
// Each UDP flow takes one of the host's ephemeral ports, of which Linux has 28,232 by default.
constexpr std::size_t kMaxUdpFlowCount = 8192;
constexpr Duration kListenRetryDelay = std::chrono::milliseconds(50);

bool has_same_socket(const GuardServiceSettings& left, const GuardServiceSettings& right) {
  return left.protocol == right.protocol && left.listen == right.listen;
}

std::size_t get_descriptors_per_session(const ServiceContext& service) {
  return service.settings.protocol == Protocol::Tcp ? 2 : 1;
}

Result<FileDescriptor> open_public_socket(const GuardServiceSettings& settings) {
  TOCSIN_ASSIGN_OR_RETURN(address, to_socket_address(settings.listen));
  return open_listener(settings.protocol, address);
}

}  // namespace

ServiceTable::Service::Service(const GuardResources& resources,
                               const GuardServiceSettings& settings)
    : context(resources, settings), listen_retry_timer(resources.loop, [this] {
        adopt_socket(open_public_socket(context.settings));
      }) {}

void ServiceTable::Service::adopt_socket(Result<FileDescriptor> socket) {
  const Result<> result = std::move(socket).and_then(
      [this](FileDescriptor descriptor) { return listener->open_socket(std::move(descriptor)); });
  context.listen_error = result ? "" : result.error().message;
  if (result) return listen_retry_timer.cancel();
  listen_retry_timer.start(kListenRetryDelay);
}

void ServiceTable::Service::apply_settings(const GuardServiceSettings& settings) {
  if (settings.protocol != context.settings.protocol) listener.reset();
  context.settings = settings;
  if (!listener) {
    listener = settings.protocol == Protocol::Tcp ? make_tcp_listener(context)
                                                  : make_udp_listener(context);
  }
  context.wake_waiting_sessions();
}

ServiceTable::ServiceTable(EventLoop& loop, AgentChannel& agent)
    : transfer_buffer_(std::make_unique_for_overwrite<char[]>(kTransferBufferBytes)),
      resources_{loop,
                 agent,
                 {transfer_buffer_.get(), kTransferBufferBytes},
                 [this](const ServiceContext& service) { return compute_session_limit(service); },
                 splice_pipe_},
      descriptor_limit_(get_descriptor_limit()) {}

Result<> ServiceTable::apply_configuration(const std::vector<GuardServiceSettings>& configuration,
                                           bool is_reload) {
  SettingsByName target;
  for (const GuardServiceSettings& settings : configuration) {
    if (!target.emplace(settings.name, settings).second) {
      return make_error("service \"{}\" is listed twice", settings.name);
    }
    if (settings.client_address == ClientAddressMode::Transparent) {
      TOCSIN_RETURN_IF_ERROR(check_transparent_permission());
    }
  }
  const std::vector<Service*> closed_services = close_conflicting_sockets(target);
  SocketsByName sockets = open_new_sockets(target);
  const auto failure =
      std::find_if(sockets.begin(), sockets.end(), [](const auto& entry) { return !entry.second; });
  if (is_reload && failure != sockets.end()) {
    const auto error =
        make_error("service \"{}\": {}", failure->first, failure->second.error().message);
    sockets.clear();
    for (Service* service : closed_services) {
      service->adopt_socket(open_public_socket(service->context.settings));
    }
    return error;
  }

  std::erase_if(services_, [&](const auto& entry) { return !target.contains(entry.first); });
  for (const auto& [name, settings] : target) {
    Service& service = services_.try_emplace(name, resources_, settings).first->second;
    service.apply_settings(settings);
    if (const auto socket = sockets.extract(name)) service.adopt_socket(std::move(socket.mapped()));
  }
  return {};
}

// New sockets are opened before old ones close, except where both need the same port.
std::vector<ServiceTable::Service*> ServiceTable::close_conflicting_sockets(
    const SettingsByName& target) {
  std::vector<Service*> closed_services;
  for (auto& [name, service] : services_) {
    const GuardServiceSettings& current = service.context.settings;
    if (target.contains(name) && has_same_socket(target.at(name), current)) continue;
    if (std::any_of(target.begin(), target.end(), [&](const auto& entry) {
          return entry.second.protocol == current.protocol &&
                 entry.second.listen.port == current.listen.port;
        })) {
      service.listener->close_socket();
      closed_services.push_back(&service);
    }
  }
  return closed_services;
}

ServiceTable::SocketsByName ServiceTable::open_new_sockets(const SettingsByName& target) {
  SocketsByName sockets;
  for (const auto& [name, settings] : target) {
    const ServiceContext* service = find_service(name);
    if (service != nullptr && has_same_socket(service->settings, settings)) continue;
    sockets.emplace(name, open_public_socket(settings));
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
  // Each service has a public socket, a build flag and, for UDP, a diagnostics socket.
  std::size_t unavailable_count = kReservedDescriptorCount + 3 * services_.size();
  for (const auto& [name, other] : services_) {
    if (&other.context == &service) continue;
    unavailable_count +=
        std::max(other.context.open_session_count * get_descriptors_per_session(other.context),
                 descriptor_limit_ / services_.size() / 8);
  }
  const std::size_t available_count =
      descriptor_limit_ - std::min(descriptor_limit_, unavailable_count);
  return std::min({available_count / get_descriptors_per_session(service),
                   service.settings.max_connection_count,
                   service.settings.protocol == Protocol::Udp ? kMaxUdpFlowCount : SIZE_MAX});
}

}  // namespace tocsin
