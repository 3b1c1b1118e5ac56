#include "agent/test_target_spec.h"

#include "config/private_paths.h"
#include "platform/child_process.h"
#include "supervisor/windows/service_run.h"

namespace tocsin {

Result<OpaqueReplicaSpec> make_test_target_spec(const Config& config) {
  const Path program = get_sibling_path("tocsin-test-target.exe");
  SupervisorSettings settings;
  settings.command = {program.string(), "{port}"};
  settings.working_directory = program.parent_path().string();
  settings.private_paths = list_private_paths(config);
  settings.lock_directory = (config.data_directory / "fleet-test.lock").string();
  TOCSIN_ASSIGN_OR_RETURN(spec, describe_command(settings));
  TOCSIN_ASSIGN_OR_RETURN(file, read_build_file(spec.arguments.front()));
  spec.code_files[spec.arguments.front()] = std::move(file);
  return spec;
}

}  // namespace tocsin
