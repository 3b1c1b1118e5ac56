#include "sandbox/sandbox_init.h"

#include <sys/resource.h>

#include <csignal>
#include <cstdlib>

#include "platform/open_file.h"
#include "platform/process_control.h"
#include "platform/replica_network.h"
#include "platform/service_socket.h"
#include "sandbox/replica_root.h"
#include "sandbox/scratch_space.h"
#include "sandbox/stub_server.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxErrorBytes = 4096;

// All replicas get these variables, so that traced and native replays run the same instructions.
// The tunables select glibc's SSE2 routines, which the tracer can decode.
constexpr std::array<std::string_view, 2> kReplicaVariables = {
    "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F,-AVX512VL,-AVX512BW,-AVX512DQ,-AVX512CD,-AVX2,-AVX,"
    "-AVX_Fast_Unaligned_Load,-FMA,-SSE4_2,-SSSE3,-ERMS,-FSRM,-RTM,-XSAVEC,-XSAVE",
    "LD_BIND_NOW=1"};

ProgramInvocation make_invocation(const ReplicaSpec& spec) {
  ProgramInvocation invocation{spec.program, substitute_port(spec.arguments, spec.port),
                               substitute_port(spec.environment, spec.port)};
  for (const std::string_view variable : kReplicaVariables) {
    set_variable(invocation.environment, variable);
  }
  return invocation;
}

// The pool enforces the exact limits; these hold even while its process is stopped.
void set_kernel_limits(const ReplicaSpec& spec) {
  const ReplicaLimits& limits = spec.settings.limits;
  const auto set_limit = [](int resource, std::uint64_t value) {
    set_resource_limit(0, resource, value, value);
  };
  set_limit(RLIMIT_CORE, 1);  // Unlike 0, this value also disables a core_pattern pipe.
  set_limit(RLIMIT_NPROC, std::uint64_t{limits.max_task_count} + 8);
  set_limit(RLIMIT_FSIZE, limits.max_scratch_bytes + kMaxCopiedFileBytes);
  set_limit(RLIMIT_SIGPENDING, 1024);
  set_resource_limit(0, RLIMIT_NOFILE, 1024, 16384);
}

Result<> confine_init(const ReplicaSpec& spec, UserIdentity outer_identity,
                      const Path& writable_proc, int channel) {
  // A service that is root outside would get every capability from execve.
  const UserIdentity identity =
      spec.user_id == 0 ? kNobodyIdentity : UserIdentity{spec.user_id, spec.group_id};
  TOCSIN_RETURN_IF_ERROR(map_own_identity(identity, outer_identity, writable_proc));
  TOCSIN_RETURN_IF_ERROR(enter_replica_root(spec, RootPurpose::Replica));
  close_other_descriptors({channel});
  TOCSIN_RETURN_IF_ERROR(enter_directory(spec.working_directory));
  set_kernel_limits(spec);
  TOCSIN_RETURN_IF_ERROR(enable_loopback_interface());
  TOCSIN_RETURN_IF_ERROR(inherit_port_capability());
  return disable_address_randomization();
}

Result<> send_replay_sockets(int channel, Protocol protocol, int diagnostics) {
  TOCSIN_ASSIGN_OR_RETURN(client, create_replay_client(protocol));
  if (protocol == Protocol::Tcp) {
    return send_with_descriptors(channel, "+", std::array{client.get(), diagnostics});
  }
  TOCSIN_ASSIGN_OR_RETURN(probe, reserve_port(Protocol::Udp, 0));
  return send_with_descriptors(channel, "+", std::array{client.get(), diagnostics, probe.get()});
}

Result<> serve_requests(const ReplicaSpec& spec, const SeccompProgram& policy, int channel) {
  TOCSIN_ASSIGN_OR_RETURN(diagnostics, open_socket_diagnostics());
  TOCSIN_ASSIGN_OR_RETURN(stubs, StubServer::create(spec.settings.backend_stubs));
  TOCSIN_RETURN_IF_ERROR(policy.install());
  const ScratchSpace scratch(spec);
  const ProgramInvocation invocation = make_invocation(spec);
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(request, receive_with_descriptors(channel, 1));
    TOCSIN_RETURN_IF_ERROR(redirect_standard_streams(request.descriptors.at(0).get()));
    kill_all_children();
    stubs.close_connections();
    if (has_system_v_objects()) return make_error("a replica left System V IPC objects");
    TOCSIN_RETURN_IF_ERROR(scratch.restore_content());
    TOCSIN_RETURN_IF_ERROR(send_replay_sockets(channel, spec.protocol, diagnostics.get()));
    TOCSIN_RETURN_IF_ERROR(spawn_program(invocation));
    stubs.serve_until_readable(channel);
  }
}

}  // namespace

void run_sandbox_init(const ReplicaSpec& spec, const SeccompProgram& policy,
                      UserIdentity outer_identity, const Path& writable_proc, int channel) {
  const Result<> result = confine_init(spec, outer_identity, writable_proc, channel).and_then([&] {
    return serve_requests(spec, policy, channel);
  });
  std::ignore = send_with_descriptors(channel, result.error().message.substr(0, kMaxErrorBytes));
  std::_Exit(EXIT_FAILURE);
}

Result<> request_replica(int channel, int output_descriptor) {
  return send_with_descriptors(channel, "+", std::array{output_descriptor});
}

Result<ReplaySockets> receive_replay_sockets(int channel) {
  TOCSIN_ASSIGN_OR_RETURN(message, receive_with_descriptors(channel, kMaxErrorBytes));
  std::vector<FileDescriptor>& sockets = message.descriptors;
  if (sockets.empty()) return make_error("{}", message.payload);
  sockets.resize(3);
  return ReplaySockets{std::move(sockets[0]), std::move(sockets[1]), std::move(sockets[2])};
}

}  // namespace tocsin
