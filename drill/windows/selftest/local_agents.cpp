#include "drill/windows/selftest/local_agents.h"

#include <thread>

#include "agent/control_client.h"
#include "config/local_fleet.h"
#include "drill/windows/selftest/checks.h"
#include "platform/clock.h"
#include "platform/local_socket.h"
#include "platform/message_framing.h"
#include "platform/windows/network/winsock.h"

namespace tocsin::selftest {
namespace {

using nlohmann::json;

// A JSON string or array is also one of TOML.
constexpr std::string_view kServiceTemplate = R"([[service]]
name = "toy"
listen = "127.0.0.1:{}"
framing = "length-prefixed"
stop_timeout = "10s"
command = [{}, "{{port}}"]
working_directory = {}
environment = {}
)";

}  // namespace

Result<Bytes> exchange_messages(int socket, ByteView request) {
  TOCSIN_RETURN_IF_ERROR(set_socket_timeout(socket, kTimeout));
  TOCSIN_RETURN_IF_ERROR(send_message(socket, request));
  return receive_message(socket);
}

Result<> LocalAgents::start_agents(std::size_t host_count, std::string_view toy_name,
                                   const std::vector<std::string>& environment) {
  const Path toy_path = get_toy_path(toy_name);
  TOCSIN_ASSIGN_OR_RETURN(operator_key, PrivateKey::generate());
  TOCSIN_ASSIGN_OR_RETURN(hosts, make_loopback_hosts(host_count, /*base_port=*/1, 1));
  for (LocalHost& host : hosts) {
    TOCSIN_ASSIGN_OR_RETURN(peer_port, find_free_port(Protocol::Tcp));
    TOCSIN_ASSIGN_OR_RETURN(service_port, find_free_port(Protocol::Tcp));
    host.roster_entry.address.port = peer_port;
    host.extra_config = fmt::format(
        kServiceTemplate, service_ports_.emplace_back(service_port), json(toy_path.string()).dump(),
        json(toy_path.parent_path().string()).dump(), json(environment).dump());
  }
  TOCSIN_RETURN_IF_ERROR(write_local_fleet(directory_, operator_key, hosts));
  for (std::size_t host = 0; host < host_count; ++host) {
    TOCSIN_ASSIGN_OR_RETURN(log, open_for_append(get_host_directory(host) / "agent.log", 0600));
    // It needs this process's console for Ctrl-Break.
    TOCSIN_ASSIGN_OR_RETURN(
        agent,
        ChildProcess::spawn({.arguments = {get_sibling_path("tocsin").string(), "agent", "-c",
                                           get_host_config_path(directory_, host).string()},
                             .descriptors = {{1, log.get()}, {2, log.get()}},
                             .use_new_process_group = false}));
    agents_.push_back(std::move(agent));
  }
  return wait_for_services([](const json& service) { return service.at("serving") == true; });
}

Result<> LocalAgents::wait_for_services(const StatusPredicate& predicate) {
  const TimePoint deadline = get_current_time() + kTimeout;
  for (std::size_t host = 0; host < agents_.size();
       std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    const Result<json> status = send_command(host, "status");
    if (status && !status->at("services").empty() && predicate(status->at("services").at(0))) {
      ++host;
    } else if (get_current_time() > deadline || agents_[host].wait_for_exit(Duration::zero())) {
      return make_error("host-{}: {} {}", host,
                        status ? status->at("warnings").dump() : status.error().message,
                        read_file(get_host_directory(host) / "agent.log").value_or(""));
    }
  }
  return {};
}

Result<json> LocalAgents::send_command(std::size_t host, std::string_view name) const {
  return send_control_request(get_host_directory(host) / "data" / "control.sock",
                              {{"command", name}});
}

Result<FileDescriptor> LocalAgents::connect_to_service(std::size_t host) const {
  return connect_tcp({asio::ip::address_v4::loopback(), service_ports_.at(host)}, kTimeout);
}

Result<Bytes> LocalAgents::send_request(std::size_t host, ByteView request) const {
  TOCSIN_ASSIGN_OR_RETURN(socket, connect_to_service(host));
  return exchange_messages(socket.get(), request);
}

Path LocalAgents::get_host_directory(std::size_t host) const {
  return get_host_config_path(directory_, host).parent_path();
}

}  // namespace tocsin::selftest
