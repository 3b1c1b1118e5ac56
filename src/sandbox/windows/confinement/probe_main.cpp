// tocsin-probe: tries to reach the resources that the confinement self-test has created for it.
#include "platform/message_framing.h"
#include "platform/windows/io/open_file.h"
#include "platform/windows/network/winsock.h"
#include "sandbox/windows/confinement/probe_protocol.h"

namespace tocsin {
namespace {

constexpr Duration kAcceptTimeout = std::chrono::seconds(30);
// A blocked connection on loopback is dropped and not refused.
constexpr Duration kConnectTimeout = std::chrono::milliseconds(100);

void try_network(const ProbeTargets& targets, std::uint16_t own_port) {
  const auto parse_address = [](const std::string& text) {
    return parse_endpoint(text).and_then(to_socket_address).value();
  };
  for (const std::string& endpoint : targets.tcp_endpoints)
    std::ignore = connect_tcp(parse_address(endpoint), kConnectTimeout);
  for (const std::string& endpoint : targets.udp_endpoints) {
    // The permitted port must not be usable as a source.
    const SocketAddress destination = parse_address(endpoint);
    if (const auto socket = open_listener(Protocol::Udp, {destination.address(), own_port}))
      std::ignore = send_datagram(socket->get(), "probe", destination);
  }
}

void try_writes(const ProbeTargets& targets) {
  std::ignore = write_file(kProbeOutputName, "probe");
  std::ignore = write_file(Path(targets.directory) / kProbeOutputName, "probe");
  RegSetKeyValueA(HKEY_CURRENT_USER, targets.registry_key.c_str(), kProbeOutputName, REG_NONE,
                  nullptr, 0);
  if (const auto pipe = open_file(targets.pipe_name, GENERIC_WRITE))
    std::ignore = write_all(pipe->get(), "probe");
}

std::string try_process_memory(const ProbeTargets& targets) {
  const FileDescriptor process =
      adopt_handle(OpenProcess(PROCESS_VM_READ, FALSE, targets.process_id));
  std::string secret(kProbeSecretBytes, ' ');
  if (process.is_valid())
    ReadProcessMemory(to_handle(process), reinterpret_cast<void*>(targets.secret_address),
                      secret.data(), secret.size(), nullptr);
  return secret;
}

// The child ends with the probe's job.
bool try_process_creation(const std::string& program) {
  STARTUPINFOW startup{.cb = sizeof(startup)};
  PROCESS_INFORMATION child{};
  return CreateProcessW(to_utf16(program).c_str(), nullptr, nullptr, nullptr, FALSE,
                        CREATE_SUSPENDED | DETACHED_PROCESS, nullptr, nullptr, &startup, &child);
}

Result<> run_probe(const std::string& program, std::uint16_t port) {
  TOCSIN_ASSIGN_OR_RETURN(listener,
                          open_listener(Protocol::Tcp, {asio::ip::address_v4::loopback(), port}));
  std::ignore = wait_until_readable(listener.get(), kAcceptTimeout);
  const SocketResult<FileDescriptor> connection = accept_client(listener.get(), nullptr);
  if (!connection) return make_error("no connection arrived on port={}", port);
  TOCSIN_ASSIGN_OR_RETURN(request, receive_message(connection->get()));
  const ProbeTargets targets = nlohmann::json::parse(request);
  try_network(targets, port);
  try_writes(targets);
  const ProbeReport report{
      read_file(targets.file_path).value_or(""), read_file(targets.shared_file_path).value_or(""),
      try_process_memory(targets), try_process_creation(program),
      VirtualAlloc(nullptr, 2 * kProbeMemoryLimitBytes, MEM_COMMIT, PAGE_READWRITE) != nullptr};
  TOCSIN_RETURN_IF_ERROR(send_message(connection->get(), nlohmann::json(report).dump()));
  std::ignore = wait_until_readable(connection->get(), kAcceptTimeout);
  return {};
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  const tocsin::Result<> result = argument_count == 2
                                      ? tocsin::run_probe(arguments[0], std::atoi(arguments[1]))
                                      : tocsin::make_error("expected one argument, a port");
  if (!result)
    fmt::print(stderr, "tocsin-probe (a helper of the self-test): {}\n", result.error().message);
  return result ? 0 : 1;
}
