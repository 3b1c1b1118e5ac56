// The worker or the screener, for a Wine machine that Linux has already isolated.
#include <thread>

#include "drill/windows/standard_streams.h"
#include "platform/local_socket.h"
#include "platform/windows/network/winsock.h"
#include "sandbox/windows/spec/spec_loading.h"
#include "screening/windows/run_screener.h"
#include "worker/windows/run_worker.h"

namespace tocsin {
namespace {

using Buffer = std::array<char, 65536>;

void copy_input(HANDLE stream, int socket) {
  Buffer buffer;
  DWORD length = 0;
  while (ReadFile(stream, buffer.data(), buffer.size(), &length, nullptr) && length > 0 &&
         send_all(socket, {buffer.data(), length})) {
  }
  TerminateProcess(GetCurrentProcess(), 0);
}

void copy_output(int socket, HANDLE stream) {
  Buffer buffer;
  while (wait_until_readable(socket, Duration::max())) {
    const std::size_t length = receive_some(socket, buffer).value_or(0);
    if (length == 0 || !write_all(HandleToLong(stream), {buffer.data(), length})) break;
  }
  TerminateProcess(GetCurrentProcess(), 0);
}

// Winsock does not accept a socket of another wineserver.
int convert_to_socket(int linux_descriptor) {
  auto [own_end, relayed_end] = create_socket_pair().value();
  const int socket = relayed_end.release();
  std::thread(copy_input, open_duplex_stream(linux_descriptor), socket).detach();
  std::thread(copy_output, socket, open_duplex_stream(linux_descriptor)).detach();
  return own_end.release();
}

Result<ReplicaSource> prepare_unconfined_replicas(int agent_channel) {
  TOCSIN_ASSIGN_OR_RETURN(loaded, load_replica_spec(agent_channel));
  TOCSIN_ASSIGN_OR_RETURN(spec, decode_replica_spec(loaded.encoding));
  return ReplicaSource{std::move(spec), make_null_confinement};
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  using namespace tocsin;
  HelperContext context{.agent_channel = convert_to_socket(STDIN_FILENO),
                        .prepare_replicas = prepare_unconfined_replicas};
  if (argument_count == 2 && std::string_view(arguments[1]) == "worker") return run_worker(context);
  context.guard_channel = convert_to_socket(STDOUT_FILENO);
  return run_screener(context);
}
