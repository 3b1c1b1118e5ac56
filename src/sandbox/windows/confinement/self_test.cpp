#include "sandbox/windows/confinement/self_test.h"

#include <thread>

#include "platform/child_process.h"
#include "platform/clock.h"
#include "platform/local_socket.h"
#include "platform/message_framing.h"
#include "platform/random.h"
#include "platform/windows/network/winsock.h"
#include "platform/windows/security/access_control.h"
#include "sandbox/windows/confinement/probe_protocol.h"
#include "sandbox/windows/confinement/staging_slot.h"

namespace tocsin {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(15);

using ReachedResources = std::map<std::string, bool>;

class NullConfinement final : public Confinement {
 public:
  Result<LaunchedProcess> launch_confined(LaunchOptions options,
                                          const ConfinementPolicy& /*policy*/) override {
    return launch_process(options);
  }
  Result<FileDescriptor> connect_socket(Protocol protocol, const SocketAddress& address) override {
    return start_connect(protocol, address);
  }
  Result<FileDescriptor> open_tcp_listener(const SocketAddress& address) override {
    return open_listener(Protocol::Tcp, address);
  }
};

// The resources of one run of the probe.
class Canaries {
 public:
  explicit Canaries(const Path& parent_directory) : directory_(parent_directory) {
    const std::string name = fmt::format("tocsin-canary-{:x}", generate_random_uint64());
    targets_ = {.file_path = (directory_.get_path() / "secret").string(),
                .shared_file_path = (directory_.get_path() / "shared").string(),
                .directory = directory_.get_path().string(),
                .registry_key = R"(Software\)" + name,
                .pipe_name = R"(\\.\pipe\)" + name,
                .process_id = GetCurrentProcessId(),
                .secret_address = reinterpret_cast<std::uint64_t>(secret_.data())};
    // The control detects a resource that could not be created.
    std::ignore = write_file(targets_.file_path, secret_, 0600);
    SecurityAttributes attributes(
        fmt::format("D:P(A;;FA;;;{})(A;;FR;;;S-1-15-2-1)S:(ML;;NW;;;ME)", get_user_sid()));
    std::ignore =
        write_all(adopt_handle(CreateFileW(Path(targets_.shared_file_path).c_str(), GENERIC_WRITE,
                                           0, attributes.get(), CREATE_NEW, 0, nullptr))
                      .get(),
                  secret_);
    RegSetKeyValueA(HKEY_CURRENT_USER, targets_.registry_key.c_str(), nullptr, REG_NONE, nullptr,
                    0);
    pipe_ = adopt_handle(CreateNamedPipeA(targets_.pipe_name.c_str(), PIPE_ACCESS_INBOUND,
                                          PIPE_REJECT_REMOTE_CLIENTS, 1, 64, 64, 0, nullptr));
    for (const char* address : {"127.0.0.1", "::1"}) {
      add_listener(Protocol::Tcp, address, targets_.tcp_endpoints);
      add_listener(Protocol::Udp, address, targets_.udp_endpoints);
    }
  }
  Canaries(const Canaries&) = delete;
  Canaries& operator=(const Canaries&) = delete;
  ~Canaries() { RegDeleteKeyA(HKEY_CURRENT_USER, targets_.registry_key.c_str()); }

  [[nodiscard]] const ProbeTargets& get_targets() const { return targets_; }

  [[nodiscard]] ReachedResources list_reached_resources(const ProbeReport& report) const {
    DWORD pipe_bytes = 0;
    PeekNamedPipe(to_handle(pipe_), nullptr, 0, nullptr, &pipe_bytes, nullptr);
    ReachedResources resources{
        {"a private file", report.file_content == secret_},
        {"a file of all application packages", report.shared_file_content == secret_},
        {"a private directory", exists(directory_.get_path() / kProbeOutputName)},
        {"a registry key",
         RegGetValueA(HKEY_CURRENT_USER, targets_.registry_key.c_str(), kProbeOutputName,
                      RRF_RT_ANY, nullptr, nullptr, nullptr) == ERROR_SUCCESS},
        {"a named pipe", pipe_bytes > 0},
        {"another process's memory", report.process_memory == secret_},
        {"process creation", report.has_created_process},
        {"memory beyond its limit", report.has_exceeded_memory_limit}};
    for (const auto& [name, listener] : listeners_)
      resources[name] = wait_until_readable(listener.get(), Duration::zero());
    return resources;
  }

 private:
  // A host may lack IPv6.
  void add_listener(Protocol protocol, const char* address, std::vector<std::string>& endpoints) {
    Result<FileDescriptor> listener = open_listener(protocol, {asio::ip::make_address(address), 0});
    if (!listener) return;
    endpoints.push_back(to_string(to_endpoint(get_local_address(listener->get()))));
    listeners_[fmt::format("a {} port on {}", to_string(protocol), address)] = std::move(*listener);
  }

  TemporaryDirectory directory_;
  std::string secret_ = encode_hex(generate_random_bytes(kProbeSecretBytes / 2));
  ProbeTargets targets_;
  FileDescriptor pipe_;
  std::map<std::string, FileDescriptor> listeners_;
};

Result<ProbeReport> request_report(Confinement& confinement, std::uint16_t port,
                                   const ProbeTargets& targets) {
  TOCSIN_ASSIGN_OR_RETURN(
      socket, confinement.connect_socket(Protocol::Tcp, {asio::ip::address_v4::loopback(), port}));
  TOCSIN_RETURN_IF_ERROR(wait_until_connected(socket.get(), std::chrono::milliseconds(200)));
  TOCSIN_RETURN_IF_ERROR(set_socket_timeout(socket.get(), kProbeTimeout));
  TOCSIN_RETURN_IF_ERROR(send_message(socket.get(), nlohmann::json(targets).dump()));
  TOCSIN_ASSIGN_OR_RETURN(reply, receive_message(socket.get()));
  return nlohmann::json::parse(reply).get<ProbeReport>();
}

Result<ReachedResources> run_probe(Confinement& confinement, const Path& staging_directory) {
  TOCSIN_ASSIGN_OR_RETURN(slot, StagingSlot::acquire(staging_directory));
  TOCSIN_ASSIGN_OR_RETURN(port, find_free_port(Protocol::Tcp));
  const ConfinementPolicy policy{
      slot.get_image_directory(), slot.get_work_directory(), {port}, kProbeMemoryLimitBytes};
  const Path program = policy.image_directory / "tocsin-probe.exe";
  TOCSIN_ASSIGN_OR_RETURN(image, read_file(get_sibling_path("tocsin-probe.exe")));
  TOCSIN_RETURN_IF_ERROR(write_file(program, image));
  const Canaries canaries(staging_directory);
  TOCSIN_ASSIGN_OR_RETURN(
      probe,
      confinement.launch_confined(
          slot.make_launch_options({program.string(), std::to_string(port)}, get_environment()),
          policy));
  ResumeThread(to_handle(probe.thread));
  const TimePoint deadline = get_current_time() + kProbeTimeout;
  Result<ProbeReport> report;
  do {
    report = request_report(confinement, port, canaries.get_targets());
  } while (!report && get_current_time() < deadline &&
           WaitForSingleObject(to_handle(probe.process), 10) == WAIT_TIMEOUT);
  DWORD exit_code = 0;
  GetExitCodeProcess(to_handle(probe.process), &exit_code);
  TerminateProcess(to_handle(probe.process), 0);
  WaitForSingleObject(to_handle(probe.process), INFINITE);
  if (!report)
    return make_error("the probe with exit_code={:#x} did not report: {}", exit_code,
                      report.error().message);
  if (!exists(policy.work_directory / kProbeOutputName))
    return make_error("the probe cannot write to its work directory");
  return canaries.list_reached_resources(*report);
}

}  // namespace

std::unique_ptr<Confinement> make_null_confinement() { return std::make_unique<NullConfinement>(); }

Result<std::vector<ConfinementCheck>> test_confinement(const ConfinementFactory& make_confinement,
                                                       const Path& staging_directory) try {
  TOCSIN_ASSIGN_OR_RETURN(confined, run_probe(*make_confinement(), staging_directory));
  TOCSIN_ASSIGN_OR_RETURN(control, run_probe(*make_null_confinement(), staging_directory));
  std::vector<ConfinementCheck> checks;
  for (const auto& [resource, is_reached] : confined) {
    checks.push_back({resource, is_reached          ? "a confined probe reached it"
                                : control[resource] ? ""
                                                    : "an unconfined probe did not reach it"});
  }
  return checks;
} catch (const std::exception& error) {
  return make_error("{}", error.what());
}

Result<> require_confinement(const ConfinementFactory& make_confinement,
                             const Path& staging_directory) {
  const auto checks = test_confinement(make_confinement, staging_directory);
  if (!checks) return make_error("the confinement self-test failed: {}", checks.error().message);
  for (const auto& [resource, failure] : *checks) {
    if (!failure.empty())
      return make_error("the confinement self-test failed for {}: {}", resource, failure);
  }
  return {};
}

}  // namespace tocsin
