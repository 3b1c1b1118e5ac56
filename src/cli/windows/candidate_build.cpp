#include "cli/candidate_build.h"

#include "agent/control_requests.h"
#include "config/private_paths.h"
#include "supervisor/windows/service_run.h"

namespace tocsin {

// The libraries are those beside the program, so running_build adds nothing.
Result<OpaqueReplicaSpec> make_candidate_spec(const Config& config, const ServiceConfig& service,
                                              const Json& /*running_build*/,
                                              const std::vector<std::string>& candidate_command) {
  SupervisorSettings settings = service.supervisor;
  if (candidate_command.size() > 1 || settings.command.empty())
    settings.command = candidate_command;
  if (settings.command.empty()) return make_error("service={} has no `command`", settings.name);
  if (!candidate_command.empty())
    settings.command[0] = std::filesystem::absolute(candidate_command[0]).string();
  settings.private_paths = list_private_paths(config);
  settings.lock_directory =
      (config.data_directory / "services" / (service.name + ".lock")).string();
  TOCSIN_ASSIGN_OR_RETURN(spec, describe_command(settings));
  const Path program = spec.arguments.front();
  for (const auto& entry : std::filesystem::directory_iterator(program.parent_path())) {
    if (entry.path() != program && _wcsicmp(entry.path().extension().c_str(), L".dll") != 0)
      continue;
    TOCSIN_ASSIGN_OR_RETURN(file, read_build_file(entry.path()));
    spec.code_files[entry.path().string()] = std::move(file);
  }
  return spec;
}

}  // namespace tocsin
