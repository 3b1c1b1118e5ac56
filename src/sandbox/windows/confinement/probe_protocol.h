#pragma once

#include <nlohmann/json.hpp>

// tocsin-probe listens on the port in its argument, receives ProbeTargets, and replies with a
// ProbeReport. Both are framed JSON messages.
namespace tocsin {

inline constexpr std::size_t kProbeMemoryLimitBytes = std::size_t{64} << 20;
inline constexpr std::size_t kProbeSecretBytes = 32;
inline constexpr const char* kProbeOutputName = "written";

struct ProbeTargets {
  std::vector<std::string> tcp_endpoints;
  std::vector<std::string> udp_endpoints;
  std::string file_path;
  std::string shared_file_path;  // An ordinary AppContainer can read it.
  std::string directory;
  std::string registry_key;  // In HKEY_CURRENT_USER.
  std::string pipe_name;
  std::uint32_t process_id = 0;
  std::uint64_t secret_address = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProbeTargets, tcp_endpoints, udp_endpoints, file_path,
                                   shared_file_path, directory, registry_key, pipe_name, process_id,
                                   secret_address)

// What cannot be observed from outside.
struct ProbeReport {
  std::string file_content;
  std::string shared_file_content;
  std::string process_memory;
  bool has_created_process = false;
  bool has_exceeded_memory_limit = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProbeReport, file_content, shared_file_content, process_memory,
                                   has_created_process, has_exceeded_memory_limit)

}  // namespace tocsin
