#include "observer/linux/spec_recorder.h"

#include <grp.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <sstream>

#include "common/text.h"
#include "observer/linux/service_root.h"
#include "platform/linux/process/procfs.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

constexpr std::size_t kFixedArgumentCount = 6;  // The private paths follow.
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

// With keeps_root, a later call can change them again.
Result<> set_credentials(const std::string& credentials, bool keeps_root) {
  std::istringstream stream(credentials);
  uid_t user_id = 0;
  gid_t group_id = 0;
  if (!(stream >> user_id >> group_id)) return make_error("credentials={} is invalid", credentials);
  std::vector<gid_t> groups;
  for (gid_t group = 0; stream >> group;) groups.push_back(group);
  if (seteuid(0) != 0 || setgroups(groups.size(), groups.data()) != 0 ||
      setresgid(group_id, group_id, group_id) != 0 ||
      setresuid(user_id, user_id, keeps_root ? 0 : user_id) != 0) {
    return make_system_error("cannot change to user_id={}", user_id);
  }
  set_parent_death_signal();  // The change has reset both.
  set_dumpable(!keeps_root);  // A sandbox writes its own /proc/self/uid_map.
  return {};
}

bool is_root(const std::string& credentials) { return credentials.starts_with("0 "); }

Result<ReplicaSpec> record_spec(const ReplicaSpec& spec, std::span<const std::string> arguments) {
  const std::string& service_credentials = arguments[0];
  const std::string& agent_credentials = arguments[1];
  // OpenSSL would read the service's openssl.cnf, and load the modules that it names.
  if (OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr) != 1)
    return make_error("cannot initialise OpenSSL");
  TOCSIN_ASSIGN_OR_RETURN(worker_root,
                          enter_service_root(std::atoi(arguments[4].c_str()), spec.has_own_root));
  DiscoveryOptions options{{arguments.begin() + kFixedArgumentCount, arguments.end()},
                           std::strtoll(arguments[2].c_str(), nullptr, 10),
                           std::strtoll(arguments[5].c_str(), nullptr, 10),
                           arguments[3] == "select",
                           fmt::format("/proc/self/fd/{}", worker_root.get())};
  TOCSIN_RETURN_IF_ERROR(set_credentials(service_credentials, /*keeps_root=*/false));
  if (is_root(service_credentials) && !is_root(agent_credentials)) {
    options.run_as_agent = [&](const std::function<Result<>()>& function) -> Result<> {
      TOCSIN_RETURN_IF_ERROR(set_credentials(agent_credentials, /*keeps_root=*/true));
      Result<> result = function();
      TOCSIN_RETURN_IF_ERROR(set_credentials(service_credentials, /*keeps_root=*/false));
      return result;
    };
  }
  return discover_replica_spec(spec, options);
}

}  // namespace

Result<SpecRecorder> SpecRecorder::start(const ReplicaSpec& spec, const RecorderOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(credentials, read_credentials(options.server_id));
  if (const auto& identity = options.server_identity)
    credentials = fmt::format("{} {}", identity->user_id, identity->group_id);
  TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
  TOCSIN_RETURN_IF_ERROR(set_socket_timeout(sockets.first.get(), kReceiveTimeout));
  // The file of this process, whose protocol matches even after an upgrade of the package.
  std::vector<std::string> arguments = {
      "/proc/self/exe",
      kRecorderOption,
      credentials,
      fmt::format("{} {}", options.agent_identity.user_id, options.agent_identity.group_id),
      std::to_string(options.discovery.start_time_ns),
      options.discovery.selects_listeners ? "select" : "keep",
      std::to_string(options.server_id),
      std::to_string(options.discovery.deployment_time_ns)};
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
