#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "platform/child_process.h"

namespace tocsin::selftest {

// A temporary fleet on loopback, whose hosts protect one toy. Destruction kills all its processes.
class LocalAgents {
 public:
  using StatusPredicate = std::function<bool(const nlohmann::json& service)>;

  explicit LocalAgents(Path directory) : directory_(std::move(directory)) {}

  // `environment` holds assignments for the toy. Returns once every host serves.
  [[nodiscard]] Result<> start_agents(std::size_t host_count, std::string_view toy_name,
                                      const std::vector<std::string>& environment = {});
  [[nodiscard]] Result<> wait_for_services(const StatusPredicate& predicate);
  [[nodiscard]] Result<nlohmann::json> send_command(std::size_t host, std::string_view name) const;
  [[nodiscard]] Result<FileDescriptor> connect_to_service(std::size_t host) const;
  // Exchanges framed messages with the toy, on a new connection.
  [[nodiscard]] Result<Bytes> send_request(std::size_t host, ByteView request) const;
  [[nodiscard]] Path get_host_directory(std::size_t host) const;

 private:
  Path directory_;
  std::vector<std::uint16_t> service_ports_;
  std::vector<ChildProcess> agents_;
};

}  // namespace tocsin::selftest
