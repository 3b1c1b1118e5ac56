#include "cli/candidate_build.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "agent/control_requests.h"
#include "config/private_paths.h"
#include "config/tls_identities.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/process_control.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/spec_builder.h"
#include "sandbox/linux/spec/tls_substitution.h"

namespace tocsin {
namespace {

using Arguments = std::vector<std::string>;

Arguments complete_command(Arguments command, const Arguments& default_command) {
  if (command.size() <= 1 && !default_command.empty()) {
    command.insert(command.end(), default_command.begin() + std::ssize(command),
                   default_command.end());
  }
  return command;
}

Result<ReplicaSpec> make_configured_spec(const SupervisorSettings& settings,
                                         const std::vector<std::string>& private_paths,
                                         Arguments candidate_command) {
  if (settings.command.empty() && candidate_command.size() <= 1) {
    return make_error(
        "service={} is not running and has no `command`; give its program and arguments after --",
        settings.name);
  }
  // The candidate's path starts at the caller's directory, not at the service's.
  if (!candidate_command.empty() && Path(candidate_command[0]).has_parent_path())
    candidate_command[0] = std::filesystem::absolute(candidate_command[0]);
  TOCSIN_ASSIGN_OR_RETURN(spec,
                          describe_command(complete_command(candidate_command, settings.command),
                                           settings.environment, settings.working_directory));
  spec.protocol = settings.protocol;
  spec.settings = settings.replica;
  if (settings.backend) spec.port = settings.backend->port;
  return add_command_files(spec, private_paths);
}

bool is_elf_path(const Path& path) {
  const Result<FileDescriptor> file = open_regular_file(path);
  return file && is_elf_file(file->get());
}

// Other files share the names of programs, as in /etc/default and /etc/pam.d.
Result<std::optional<Path>> find_replaced_file(const Json& running_build,
                                               const Arguments& candidate_command) {
  if (candidate_command.size() != 1) return std::nullopt;
  const Path candidate = candidate_command[0];
  const auto arguments = running_build.at("arguments").get<Arguments>();
  std::vector<std::string> matches;
  for (const std::string path : running_build.at("files")) {
    if (Path(path).filename() != candidate.filename()) continue;
    // An upgrade may have removed the file.
    if (read_file_metadata(Path(path)).mode != 0 && is_elf_path(path) != is_elf_path(candidate))
      continue;
    if (path == running_build.at("program") || std::ranges::count(arguments, path) > 0) return path;
    matches.push_back(path);
  }
  if (matches.size() > 1) {
    return make_error("candidate={} could replace any of {}; give the whole command after --",
                      candidate.string(), fmt::join(matches, ", "));
  }
  return matches.empty() ? std::nullopt : std::optional<Path>(matches[0]);
}

// The table of an attached service need not name its ports, nor say which of them speak TLS.
void inherit_listeners(const Json& running_build, ReplicaSpec& spec) {
  std::vector<PrivateListener> listeners;
  for (const Json& listener : running_build.value("listeners", Json::array())) {
    listeners.push_back({listener.at("is_udp").get<bool>() ? Protocol::Udp : Protocol::Tcp,
                         listener.at("port"), listener.at("uses_tls")});
  }
  if (listeners.empty()) return;
  spec.protocol = listeners.front().protocol;
  spec.settings.has_found_tls = listeners.front().uses_tls;
  spec.settings.extra_listeners = {listeners.begin() + 1, listeners.end()};
}

Result<ReplicaSpec> inherit_settings(const SupervisorSettings& settings, const Json& running_build,
                                     const Arguments& command) {
  TOCSIN_ASSIGN_OR_RETURN(
      spec, describe_command(complete_command(command, running_build.at("arguments"))));
  spec.protocol = settings.protocol;
  spec.settings = settings.replica;
  running_build.at("port").get_to(spec.port);
  running_build.at("user_id").get_to(spec.user_id);
  running_build.at("group_id").get_to(spec.group_id);
  running_build.at("environment").get_to(spec.environment);
  running_build.at("working_directory").get_to(spec.working_directory);
  running_build.at("scratch_directories").get_to(spec.scratch_directories);
  running_build.at("runtime_directories").get_to(spec.runtime_directories);
  spec.hidden_paths = running_build.value("hidden_paths", spec.hidden_paths);
  spec.interface_names = running_build.value("interface_names", spec.interface_names);
  if (settings.command.empty()) inherit_listeners(running_build, spec);
  return spec;
}

}  // namespace

Result<OpaqueReplicaSpec> make_candidate_spec(const Config& config, const ServiceConfig& service,
                                              const Json& running_build,
                                              const Arguments& candidate_command) {
  std::vector<std::string> private_paths = list_private_paths(config);
  for (std::string& path : private_paths) {
    std::error_code error;  // A path that this user cannot resolve cannot enter the spec either.
    const Path canonical_path = std::filesystem::weakly_canonical(path, error);
    if (!error) path = canonical_path;
  }
  SupervisorSettings settings = service.supervisor;
  TOCSIN_RETURN_IF_ERROR(add_replica_identity(settings.replica));
  if (running_build.is_null())
    return make_configured_spec(settings, private_paths, candidate_command);
  TOCSIN_ASSIGN_OR_RETURN(replaced_path, find_replaced_file(running_build, candidate_command));
  const Arguments command =
      replaced_path ? Arguments{running_build.at("program").get<std::string>()} : candidate_command;
  TOCSIN_ASSIGN_OR_RETURN(spec, inherit_settings(settings, running_build, command));
  // A multi-call program, such as Redis's, chooses its role by the first argument.
  if (replaced_path) running_build.at("arguments").get_to(spec.arguments);
  ReplicaSpecBuilder builder(spec, private_paths);
  for (const std::string path : running_build.at("symlinks")) builder.add_symlinks(path);
  // An upgrade may have removed a file that only the running build needs.
  const auto public_paths = running_build.value("public_files", std::set<std::string>());
  for (const std::string path : running_build.at("files")) {
    const bool has_become_private =
        public_paths.contains(path) && (read_file_metadata(Path(path)).mode & S_IROTH) == 0;
    if (!has_become_private) std::ignore = builder.add_file(path, FileRole::Support);
  }
  TOCSIN_RETURN_IF_ERROR(builder.add_file_with_dependencies(spec.program));
  TOCSIN_RETURN_IF_ERROR(builder.add_configured_paths());
  if (replaced_path) {
    const Path candidate_path = std::filesystem::absolute(candidate_command[0]);
    TOCSIN_ASSIGN_OR_RETURN(file, open_regular_file(candidate_path));
    TOCSIN_RETURN_IF_ERROR(builder.add_file_with_dependencies(candidate_path));
    TOCSIN_RETURN_IF_ERROR(builder.replace_file(*replaced_path, std::move(file), FileRole::Code));
  }
  // After a renewal the running service still uses a key that the settings no longer name.
  std::set<Bytes> known_keys;
  for (const std::string& path : running_build.value("tls_key_files", Arguments()))
    known_keys.insert(read_key_text(path));
  return substitute_tls_files(builder.get_spec(), &known_keys);
}

}  // namespace tocsin
