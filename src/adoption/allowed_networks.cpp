#include "adoption/allowed_networks.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <set>

#include "adoption/config_editing.h"

namespace tocsin {
namespace {

std::vector<std::string> add_loopback_networks(std::vector<std::string> networks) {
  networks.insert(networks.end(), {"127.0.0.0/8", "::1/128"});
  return networks;
}

}  // namespace

std::string format_allow_setting(const std::vector<std::string>& networks) {
  if (networks.empty()) return {};
  return fmt::format("allow = {}\n", format_toml_value(add_loopback_networks(networks)));
}

Result<> check_allow_setting(const std::vector<std::string>& networks,
                             const std::vector<IpNetwork>& allow) {
  if (networks.empty()) return {};
  std::set<std::string> requested_networks;
  for (const std::string& text : add_loopback_networks(networks)) {
    TOCSIN_ASSIGN_OR_RETURN(network, parse_ip_network(text));
    requested_networks.insert(to_string(network));
  }
  std::set<std::string> present_networks;
  for (const IpNetwork& network : allow) present_networks.insert(to_string(network));
  if (requested_networks == present_networks) return {};
  return make_error("--allow differs from allow=[{}] of the adopted service; edit its table",
                    fmt::join(present_networks, ", "));
}

}  // namespace tocsin
