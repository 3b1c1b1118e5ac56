#include "observer/linux/spec_recorder.h"

#include <grp.h>
#include <unistd.h>

#include <sstream>

#include "common/text.h"
#include "platform/linux/process/procfs.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

constexpr std::size_t kFixedArgumentCount = 4;  // The private paths follow.
// Bounds the wait for the rest of a message from a child that the service's user has stopped.
constexpr Duration kReceiveTimeout = std::chrono::seconds(5);

// "USER GROUP SUPPLEMENTARY_GROUP...", with the effective IDs.
Result<std::string> read_credentials(int process_id) {
  const auto user_ids = split_words(read_status_field(process_id, "Uid"), " \t");
  const auto group_ids = split_words(read_status_field(process_id, "Gid"), " \t");
  if (user_ids.size() < 2 || group_ids.size() < 2)
    return make_error("cannot read the user of pid={}", process_id);
  return fmt::format("{} {} {}", user_ids[1], group_ids[1],
                     read_status_field(process_id, "Groups"));
}

Result<> set_credentials(const std::string& credentials) {
  std::istringstream stream(credentials);
  uid_t user_id = 0;
  gid_t group_id = 0;
  if (!(stream >> user_id >> group_id)) return make_error("credentials={} is invalid", credentials);
  std::vector<gid_t> groups;
  for (gid_t group = 0; stream >> group;) groups.push_back(group);
  if (setgroups(groups.size(), groups.data()) != 0 ||
      setresgid(group_id, group_id, group_id) != 0 || setresuid(user_id, user_id, user_id) != 0) {
    return make_system_error("cannot change to user_id={}", user_id);
  }
  set_parent_death_signal();  // The change has reset both.
  set_dumpable(true);         // A sandbox writes its own /proc/self/uid_map.
  return {};
}

bool is_root(const std::string& credentials) { return credentials.starts_with("0 "); }

ReplicaSettings remove_path_settings(ReplicaSettings settings) {
  settings.files.clear();
  settings.scratch_directories.clear();
  settings.seed_data.clear();
  settings.requested_libraries.clear();
  settings.tls.reset();
  return settings;
}

Result<ReplicaSpec> record_spec(ReplicaSpec spec, std::span<const std::string> arguments) {
  const std::string& service_credentials = arguments[0];
  const std::string& agent_credentials = arguments[1];
  const DiscoveryOptions options{{arguments.begin() + kFixedArgumentCount, arguments.end()},
                                 std::strtoll(arguments[2].c_str(), nullptr, 10),
                                 arguments[3] == "select"};
  TOCSIN_RETURN_IF_ERROR(set_credentials(service_credentials));
  const ReplicaSettings settings = spec.settings;
  if (is_root(service_credentials) && !is_root(agent_credentials) &&
      settings != remove_path_settings(settings)) {
    spec.settings = remove_path_settings(settings);
    TOCSIN_ASSIGN_OR_RETURN(
        own_spec, discover_replica_spec(spec, {options.private_paths, options.start_time_ns}));
    spec = std::move(own_spec);
    spec.settings = settings;
    TOCSIN_RETURN_IF_ERROR(set_credentials(agent_credentials));
  }
  return discover_replica_spec(spec, options);
}

}  // namespace

Result<SpecRecorder> SpecRecorder::start(const ReplicaSpec& spec, const RecorderOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(credentials, read_credentials(options.server_id));
  TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
  TOCSIN_RETURN_IF_ERROR(set_socket_timeout(sockets.first.get(), kReceiveTimeout));
  // The file of this process, whose protocol matches even after an upgrade of the package.
  std::vector<std::string> arguments = {
      "/proc/self/exe",
      kRecorderOption,
      credentials,
      fmt::format("{} {}", options.agent_identity.user_id, options.agent_identity.group_id),
      std::to_string(options.discovery.start_time_ns),
      options.discovery.selects_listeners ? "select" : "keep"};
  std::ranges::copy(options.discovery.private_paths, std::back_inserter(arguments));
  TOCSIN_ASSIGN_OR_RETURN(
      process, ChildProcess::spawn({arguments, {{kChannelDescriptor, sockets.second.get()}}}));
  TOCSIN_RETURN_IF_ERROR(send_replica_spec(sockets.first.get(), spec));
  return SpecRecorder(std::move(process), std::move(sockets.first));
}

Result<ReplicaSpec> SpecRecorder::receive_spec() const {
  return receive_replica_spec(channel_.get()).map_error([](const Error& error) {
    return Error{"the process that records the replica's files has failed: " + error.message};
  });
}

Result<> run_spec_recorder(std::span<const std::string> arguments) {
  if (arguments.size() < kFixedArgumentCount)
    return make_error("{} lacks arguments", kRecorderOption);
  set_close_on_exec(kChannelDescriptor);
  TOCSIN_ASSIGN_OR_RETURN(spec, receive_replica_spec(kChannelDescriptor));
  const Result<ReplicaSpec> recorded = record_spec(spec, arguments);
  if (!recorded) spec.setup_error = recorded.error().message;
  return send_replica_spec(kChannelDescriptor, recorded ? *recorded : spec);
}

}  // namespace tocsin
