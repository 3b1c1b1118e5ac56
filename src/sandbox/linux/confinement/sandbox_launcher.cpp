#include "sandbox/linux/confinement/sandbox_launcher.h"

#include <cstdlib>

#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/ptrace.h"
#include "platform/local_socket.h"
#include "platform/message_framing.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/confinement/sandbox_init.h"

namespace tocsin {
namespace {

constexpr int kOwnerProcessId = 1;

Bytes encode_number(int number) {
  Bytes encoding;
  append_big_endian<std::uint32_t>(encoding, number);
  return encoding;
}

int decode_number(ByteView encoding) {
  return static_cast<int>(load_big_endian<std::uint32_t>(encoding));
}

struct Launcher {
  const ReplicaSpec& spec;
  const SeccompProgram& replica_policy;
  const SeccompProgram& owner_policy;
  int writable_proc;

  [[noreturn]] void serve_requests(int socket) const {
    while (const Result<Bytes> request = receive_exactly(socket, sizeof(std::uint32_t))) {
      const Result<int> process_id = fork_init(decode_number(*request));
      std::ignore = send_message(
          socket, process_id ? "+" + encode_number(*process_id) : "-" + process_id.error().message);
    }
    std::_Exit(EXIT_SUCCESS);
  }

  [[nodiscard]] Result<int> fork_init(int owner_channel) const {
    const FileDescriptor channel =
        duplicate_task_descriptor(kOwnerProcessId, kOwnerProcessId, owner_channel);
    if (!channel.is_valid())
      return make_system_error("cannot duplicate descriptor={} of the worker", owner_channel);
    TOCSIN_ASSIGN_OR_RETURN(process_id, fork_into_namespaces(NamespaceSet::MountPidAsSibling));
    if (process_id == 0) {
      run_sandbox_init(spec, replica_policy, channel.get(),
                       [&] { return enter_sandbox(channel.get()); });
    }
    return process_id;
  }

  [[nodiscard]] Result<> enter_sandbox(int channel) const {
    TOCSIN_ASSIGN_OR_RETURN(owner_namespace, open_user_namespace(kOwnerProcessId));
    TOCSIN_RETURN_IF_ERROR(enter_replica_root(spec, RootPurpose::Replica));
    TOCSIN_RETURN_IF_ERROR(join_user_namespace(owner_namespace.get()));
    owner_namespace.reset();
    close_other_descriptors({channel, writable_proc});
    TOCSIN_RETURN_IF_ERROR(owner_policy.install());
    // From here on the owner can trace this process.
    TOCSIN_RETURN_IF_ERROR(unshare_namespaces(NamespaceSet::UserNetworkIpc));
    return map_own_identity({spec.user_id, spec.group_id}, kNobodyIdentity,
                            fmt::format("/proc/self/fd/{}", writable_proc));
  }
};

}  // namespace

Result<int> fork_sandbox_init(const ReplicaSpec& spec, const SeccompProgram& replica_policy,
                              int channel) {
  const UserIdentity outer_identity = get_effective_identity();
  TOCSIN_ASSIGN_OR_RETURN(process_id, fork_into_namespaces(NamespaceSet::All));
  if (process_id == 0) {
    run_sandbox_init(spec, replica_policy, channel, [&]() -> Result<> {
      TOCSIN_RETURN_IF_ERROR(map_own_identity({spec.user_id, spec.group_id}, outer_identity));
      return enter_replica_root(spec, RootPurpose::Replica);
    });
  }
  return process_id;
}

Result<FileDescriptor> start_sandbox_launcher(const ReplicaSpec& spec,
                                              const SeccompProgram& replica_policy,
                                              const SeccompProgram& owner_policy,
                                              int writable_proc) {
  TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
  TOCSIN_ASSIGN_OR_RETURN(process_id, fork_into_namespaces(NamespaceSet::None));
  if (process_id != 0) return std::move(sockets.first);
  sockets.first.reset();
  Launcher{spec, replica_policy, owner_policy, writable_proc}.serve_requests(sockets.second.get());
}

void request_sandbox_init(int launcher_socket, int channel) {
  if (!send_all(launcher_socket, encode_number(channel))) std::_Exit(EXIT_FAILURE);
}

Result<int> receive_init_process_id(int launcher_socket) {
  const Result<Bytes> reply = receive_message(launcher_socket);
  if (!reply) std::_Exit(EXIT_FAILURE);
  if (reply->starts_with('-')) return make_error("{}", reply->substr(1));
  return decode_number(ByteView(*reply).substr(1));
}

}  // namespace tocsin
