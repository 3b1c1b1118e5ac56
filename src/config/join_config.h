#pragma once

#include "config/config.h"

namespace tocsin {

// The configuration file as `tocsin join` leaves it.
struct JoinConfig {
  Config config;
  std::string text;
};

// Changes nothing. It sets operator_key in the package's template or in a file that lacks it, and
// makes a file for a plain directory if there is none. Fails if the host belongs to another fleet.
[[nodiscard]] Result<JoinConfig> plan_join_config(const Path& path, const PublicKey& operator_key,
                                                  bool has_dynamic_address);
// Keeps the mode of an existing file, and a symbolic link to it.
[[nodiscard]] Result<> write_join_config(const JoinConfig& plan);

}  // namespace tocsin
