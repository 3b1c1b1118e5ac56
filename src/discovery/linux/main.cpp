// tocsin-discover: prints this machine's listening services as JSON, for `tocsin service discover`.

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "discovery/linux/listening_services.h"

namespace tocsin {
namespace {

using nlohmann::json;

Result<> print_services() {
  if (geteuid() != 0) return make_error("only root can see the sockets of other users' processes");
  TOCSIN_ASSIGN_OR_RETURN(services, find_listening_services());
  json descriptions = json::array();
  for (const ListeningService& service : services) {
    json ports = json::array();
    for (const auto& [protocol, endpoint] : service.ports) {
      ports.push_back({{"protocol", to_string(protocol)},
                       {"listen", to_string(endpoint)},
                       {"port", endpoint.port}});
    }
    descriptions.push_back({{"unit", service.unit},
                            {"cgroup", service.cgroup_directory},
                            {"program", service.program_name},
                            {"ports", ports}});
  }
  return write_all(STDOUT_FILENO,
                   descriptions.dump(-1, ' ', false, json::error_handler_t::replace));
}

}  // namespace
}  // namespace tocsin

int main() try {
  const tocsin::Result<> result = tocsin::print_services();
  if (!result) std::fputs(result.error().message.c_str(), stdout);
  return result ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stdout);
  return 1;
}
