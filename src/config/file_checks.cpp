#include "config/file_checks.h"

#include "config/tls_identities.h"
#include "platform/service_program.h"

namespace tocsin {
namespace {

Result<> check_path_exists(std::string_view key, const std::string& path) {
  if (std::error_code error; !exists(std::filesystem::status(path, error))) {
    return make_error("{}=\"{}\": {}", key, escape_bytes(path), error.message());
  }
  return {};
}

Result<> check_service_files(const SupervisorSettings& settings) {
#ifndef _WIN32
  if (!settings.windows_service.empty()) return make_error("`windows_service` needs Windows");
#endif
  if (!settings.working_directory.empty()) {
    // The last component resolves only in a directory that this user can enter.
    TOCSIN_RETURN_IF_ERROR(
        check_path_exists("working_directory", settings.working_directory + "/."));
  }
  // The observer reads the files of a `unit` or `cgroup`, and this user may not see them.
  if (settings.command.empty()) {
    return {};
  }
  for (const std::string& path : settings.replica.files) {
    TOCSIN_RETURN_IF_ERROR(check_path_exists("replica.files", path));
  }
  for (const SeedData& seed : settings.replica.seed_data) {
    TOCSIN_RETURN_IF_ERROR(check_path_exists("replica.seed_data.source", seed.source));
  }
  const Result<Path> program = find_service_program(
      settings.command.front(), settings.working_directory, settings.environment);
  if (!program) return make_error("command: {}", escape_bytes(program.error().message));
  return {};
}

}  // namespace

Result<HostIdentity> check_config_files(Config& config) {
  TOCSIN_ASSIGN_OR_RETURN(identity, load_host_identity(config));
  for (const ServiceConfig& service : config.services) {
    if (const Result<> result = check_service_files(service.supervisor); !result) {
      return make_error("{}: service \"{}\": {}", config.path.string(), service.name,
                        result.error().message);
    }
  }
  TOCSIN_RETURN_IF_ERROR(load_tls_identities(config));
  return identity;
}

}  // namespace tocsin
