#include "sandbox/linux/spec/replica_spec.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/text.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/process/process_control.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/spec_builder.h"
#include "sandbox/linux/spec/tls_substitution.h"

namespace tocsin {

bool has_literal_command(const ReplicaSpec& spec) {
  return std::ranges::count(spec.environment, kLiteralCommandVariable) != 0;
}

void remove_descriptor_variables(std::vector<std::string>& environment) {
  std::erase_if(environment, [](const std::string& entry) {
    return entry.starts_with("LISTEN_FDS=") || entry.starts_with("LISTEN_PID=") ||
           entry.starts_with("LISTEN_FDNAMES=");
  });
}

ProgramInvocation expand_command(const ReplicaSpec& spec, std::uint16_t port) {
  if (has_literal_command(spec)) return {spec.program, spec.arguments, spec.environment};
  return {spec.program, substitute_port(spec.arguments, port),
          substitute_port(spec.environment, port)};
}

std::vector<PrivateListener> list_replica_listeners(const ReplicaSpec& spec) {
  std::vector<PrivateListener> listeners = {{spec.protocol, spec.port, spec.settings.uses_tls()}};
  for (PrivateListener listener : spec.settings.extra_listeners) {
    if (listener.port == 0) listener.port = spec.port;
    listeners.push_back(listener);
  }
  return listeners;
}

ReplicaSpec remove_private_directories(ReplicaSpec spec,
                                       const std::vector<std::string>& private_paths) {
  for (const std::string& path : private_paths) {
    std::erase_if(spec.runtime_directories, [&](const std::string& directory) {
      return is_within_directory(path, directory) || is_within_directory(directory, path);
    });
  }
  return spec;
}

Result<Path> find_program(const std::string& name, const ReplicaSpec& spec) {
  return search_program(name, spec.working_directory, spec.environment);
}

Result<ReplicaSpec> describe_command(const std::vector<std::string>& command,
                                     const std::vector<std::string>& variables,
                                     const std::string& working_directory) {
  if (command.empty()) return make_error("command is empty");
  const UserIdentity identity = get_effective_identity();
  std::error_code error;
  ReplicaSpec spec{
      .arguments = command,
      .environment = get_environment(),
      .working_directory = std::filesystem::canonical("." / Path(working_directory), error),
      .user_id = identity.user_id,
      .group_id = identity.group_id};
  if (error && !working_directory.empty()) {
    return make_error("working_directory={}: {}", working_directory, error.message());
  }
  if (error) spec.working_directory = "/";  // The caller's directory is deleted or inaccessible.
  for (const std::string& variable : variables) set_variable(spec.environment, variable);
  TOCSIN_ASSIGN_OR_RETURN(program, find_program(command[0], spec));
  spec.program = program;
  return spec;
}

Result<ReplicaSpec> make_replica_spec(const std::vector<std::string>& command, Protocol protocol,
                                      const ReplicaSettings& settings) {
  TOCSIN_ASSIGN_OR_RETURN(spec, describe_command(command));
  spec.protocol = protocol;
  spec.settings = settings;
  return add_command_files(spec, {});
}

Result<ReplicaSpec> add_command_files(const ReplicaSpec& spec,
                                      std::vector<std::string> private_paths) {
  ReplicaSpecBuilder builder(spec, std::move(private_paths));
  TOCSIN_RETURN_IF_ERROR(builder.add_file_with_dependencies(spec.program));
  TOCSIN_RETURN_IF_ERROR(builder.add_configured_paths());
  // A daemon that starts as root looks up the user to which it changes.
  for (const char* path : {"/etc/passwd", "/etc/group"}) {
    if (spec.user_id == 0) std::ignore = builder.add_file(path, FileRole::Support);
  }
  // An interpreter's library is conventionally named after it: /usr/lib/python3.11.
  for (const auto& [path, file] : builder.get_spec().files) {
    const Path library = "/usr/lib" / Path(path).filename();
    std::error_code error;
    if (file.role == FileRole::Code && std::filesystem::is_directory(library, error)) {
      builder.add_runtime_directory(library / "file");
    }
  }
  return substitute_tls_files(builder.get_spec());
}

}  // namespace tocsin
