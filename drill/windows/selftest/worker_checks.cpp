// The checks of an unprivileged worker and its replicas.
#include <fmt/format.h>

#include <sstream>

#include "drill/windows/selftest/checks.h"
#include "platform/private_files.h"
#include "platform/windows/io/open_file.h"
#include "platform/windows/network/winsock.h"
#include "platform/windows/security/access_control.h"
#include "sandbox/windows/broker/broker.h"
#include "sandbox/windows/broker/worker_token.h"
#include "sandbox/windows/confinement/self_test.h"
#include "sandbox/windows/replay/replica.h"

namespace tocsin::selftest {
namespace {

constexpr const char* kNetworkServiceSid = "S-1-5-20";
constexpr std::uint16_t kBackEndPort = 9;  // Only a replica's stub gets its connections.

struct ReplicaObservations {
  bool has_reached_stub = false;
  bool has_reached_blocked_port = false;
  bool has_loaded_copy = false;
};

Result<std::string> check_keys(const BrokerSetup& setup) {
  TOCSIN_RETURN_IF_ERROR(verify_own_token());
  for (const Path path : setup.secret_paths) {
    const Result<FileDescriptor> file = open_file(path, FILE_READ_DATA);
    if (file)
      return make_error("a worker has no administrator rights, but can open {}",
                        path.filename().string());
    if (!file.error().message.ends_with(describe_win32_error(ERROR_ACCESS_DENIED)))
      return forward_error(file);
  }
  return "a worker has no administrator rights, and can open neither a key nor a store";
}

Result<std::string> check_confinement(const ConfinementFactory& make_confinement,
                                      const Path& staging_directory) {
  TOCSIN_ASSIGN_OR_RETURN(checks, test_confinement(make_confinement, staging_directory));
  std::vector<std::string> resources;
  std::vector<std::string> failures;
  for (const auto& [resource, failure] : checks) {
    resources.push_back(resource);
    if (!failure.empty()) failures.push_back(fmt::format("{}: {}", resource, failure));
  }
  if (!failures.empty()) return make_error("{}", fmt::join(failures, "; "));
  return fmt::format("a probe is denied {}", fmt::join(resources, ", "));
}

// The blocked port lies between the replica's own and that of its stub.
Result<ReplicaObservations> observe_replica(std::unique_ptr<Confinement> confinement,
                                            const Path& staging_directory) {
  const auto loopback = asio::ip::address_v4::loopback();
  std::set<std::uint16_t> free_ports;
  while (free_ports.size() < 3) {
    TOCSIN_ASSIGN_OR_RETURN(port, find_free_port(Protocol::Tcp));
    free_ports.insert(port);
  }
  const std::vector ports(free_ports.begin(), free_ports.end());
  const Path program_path = get_toy_path("selftest-service.exe");
  const Path library_path = get_toy_path("selftest-plugin.dll");
  ReplicaSpec spec{.arguments = {program_path.string(), "{port}"},
                   .environment = get_environment(),
                   .working_directory = program_path.parent_path().string()};
  spec.settings.limits.startup_timeout = spec.settings.limits.replay_timeout = kTimeout;
  spec.settings.backend_stubs = {{.endpoint = {loopback.to_string(), kBackEndPort}}};
  for (const std::string& assignment :
       {fmt::format("STUB_PORT={}", kBackEndPort), fmt::format("BLOCKED_PORT={}", ports[1]),
        "LIBRARY_PATH=" + library_path.string()})
    set_variable(spec.environment, assignment);
  for (const Path& path : {program_path, library_path}) {
    TOCSIN_ASSIGN_OR_RETURN(file, read_build_file(path));
    spec.code_files[path.string()] = std::move(file);
  }
  const BuildFiles files(spec);
  TOCSIN_ASSIGN_OR_RETURN(slot, StagingSlot::acquire(staging_directory));
  TOCSIN_RETURN_IF_ERROR(files.write_image(slot));
  Confinement& container = *confinement;
  Replica replica(spec, files, std::make_shared<StagingSlot>(std::move(slot)),
                  std::move(confinement),
                  {.listeners = {{Protocol::Tcp, ports[0], ports[0]}}, .stub_ports = {ports[2]}});
  TOCSIN_RETURN_IF_ERROR(replica.wait_until_ready());
  // Windows isolates the loopback traffic of packages, so only Tocsin's filters block this one.
  TOCSIN_ASSIGN_OR_RETURN(blocked_listener, container.open_tcp_listener({loopback, ports[1]}));
  const auto send_command = [&](ByteView command) -> Result<Bytes> {
    TOCSIN_ASSIGN_OR_RETURN(socket, replica.connect_socket(0, 0));
    return exchange_messages(socket.get(), command);
  };
  TOCSIN_ASSIGN_OR_RETURN(stub_reply, send_command("C"));
  TOCSIN_ASSIGN_OR_RETURN(blocked_reply, send_command("B"));
  TOCSIN_ASSIGN_OR_RETURN(loaded_path, send_command("L"));
  return ReplicaObservations{
      stub_reply == "yes", blocked_reply == "yes",
      !loaded_path.empty() && read_file_metadata(Path(loaded_path))
                                  .is_same_file(read_file_metadata(
                                      find_library_copy(replica.get_slot(), library_path)))};
}

Result<std::string> check_ports(const ReplicaObservations& confined) {
  if (!confined.has_reached_stub) return make_error("a replica does not reach its stub");
  if (confined.has_reached_blocked_port) return make_error("a replica reaches a blocked port");
  return "a replica reaches its stub, and not a port between its own";
}

Result<std::string> check_library(const ReplicaObservations& confined) {
  if (!confined.has_loaded_copy) return make_error("a replica does not load its copy");
  return "a replica loads its copy";
}

// The toy also runs unconfined, as the control.
void check_replicas(const ResultLog& log, const ConfinementFactory& make_confinement,
                    const Path& staging_directory) {
  const auto control = observe_replica(make_null_confinement(), staging_directory);
  const auto confined = observe_replica(make_confinement(), staging_directory);
  log.add_result(Subject::UnprivilegedWorkers, confined.map([](const auto& /*observations*/) {
    return std::string("a worker starts, debugs and reaches a confined replica");
  }));
  std::string obstacle;
  if (!control) {
    obstacle = "the unconfined control failed: " + control.error().message;
  } else if (!control->has_reached_stub || !control->has_reached_blocked_port ||
             !control->has_loaded_copy) {
    obstacle = "the unconfined control missed a port or its copy of the DLL";
  } else if (!confined) {
    obstacle = "only the unconfined control has run";
  }
  if (obstacle.empty()) {
    log.add_result(Subject::FurtherPorts, check_ports(*confined));
    log.add_result(Subject::AbsoluteLibraries, check_library(*confined));
  } else {
    for (const Subject subject : {Subject::FurtherPorts, Subject::AbsoluteLibraries})
      log.add_untried(subject, obstacle);
  }
}

Result<> start_worker(const ResultLog& log, const Path& directory, Bytes payload) {
  const Path key_path = directory / "host.key";
  const Path store_path = directory / "store.db";  // It inherits the directory's ACL.
  TOCSIN_RETURN_IF_ERROR(create_private_directory(directory));
  TOCSIN_RETURN_IF_ERROR(write_file(key_path, "key", 0600));
  TOCSIN_RETURN_IF_ERROR(write_file(store_path, "store"));
  TOCSIN_ASSIGN_OR_RETURN(exit_code,
                          run_broker({.staging_directory = directory / "replicas",
                                      .secret_paths = {key_path.string(), store_path.string()},
                                      .payload = std::move(payload),
                                      .descriptors = {{1, log.get_descriptor()}}}));
  if (exit_code == 0) return {};
  return make_error("the worker ended with exit_code={:#x}", static_cast<DWORD>(exit_code));
}

}  // namespace

// A report shows the first result of each subject.
void check_worker(const ResultLog& log, const Path& directory,
                  const std::vector<std::string>& package_names) {
  if (get_user_sid() != kLocalSystemSid) log.add_untried(Subject::NetworkService, kNeedsSystem);
  const Result<> result =
      start_worker(log, directory, fmt::format("{}", fmt::join(package_names, " ")));
  if (result) return;
  for (const Subject subject : {Subject::NetworkService, Subject::UnprivilegedWorkers})
    log.add_result(subject, forward_error(result));
}

void run_worker_checks(const ResultLog& log) {
  const auto broker = std::make_shared<BrokerClient>(get_broker_channel());
  const Result<BrokerSetup> setup = broker->receive_setup();
  if (!setup) return log.add_result(Subject::UnprivilegedWorkers, forward_error(setup));
  std::istringstream package_names(setup->payload);
  for (std::string name; package_names >> name;) delete_container_profile(name);
  log.add_result(Subject::NetworkService, get_user_sid() == kNetworkServiceSid
                                              ? Result<std::string>("a worker has that user")
                                              : make_error("a worker has another user"));
  log.add_result(Subject::Keys, check_keys(*setup));
  const ConfinementFactory make_confinement = std::bind_front(make_app_container, broker);
  log.add_result(Subject::Confinement,
                 check_confinement(make_confinement, setup->staging_directory));
  check_replicas(log, make_confinement, setup->staging_directory);
}

}  // namespace tocsin::selftest
