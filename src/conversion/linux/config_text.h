#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/endpoint.h"
#include "common/result.h"

// The configuration file of versions up to 0.5.0. No I/O.
namespace tocsin {

// nginx listens on `backend` for the PROXY protocol, as in the example, and must take over
// `listen`.
struct NginxListener {
  Endpoint listen;
  Endpoint backend;
};

struct ConvertedConfig {
  std::string text;
  std::vector<NginxListener> nginx_listeners;
  bool is_enrolled = false;  // The file that the package installs is invalid until then.
};

// Gives each wrapped service its unit, and removes the keys of the wrapper and the proxy. Listeners
// keep their order, because stored alerts and other hosts name them by index. Comments stay, unless
// a removed key shares its line with another. Fails if a service would lose its clients, or get
// others.
[[nodiscard]] Result<ConvertedConfig> convert_config(
    const std::string& text, const std::map<std::string, std::string>& units_by_service);

// Returns an nginx configuration file that listens on the public port instead of the back end.
[[nodiscard]] std::string convert_nginx_site(const std::string& text,
                                             const NginxListener& listener);

}  // namespace tocsin
