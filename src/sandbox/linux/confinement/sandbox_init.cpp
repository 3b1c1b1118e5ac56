#include "sandbox/linux/confinement/sandbox_init.h"

#include <linux/capability.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdlib>

#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/ptrace.h"
#include "platform/local_socket.h"
#include "sandbox/linux/confinement/notification_sink.h"
#include "sandbox/linux/confinement/scratch_space.h"
#include "sandbox/linux/confinement/socket_activation.h"
#include "sandbox/linux/confinement/stub_server.h"
#include "sandbox/replay_conditions.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxErrorBytes = 4096;
constexpr std::size_t kDescriptorCount = 4;
constexpr ByteView kTcpSocketRequest = "t";
constexpr ByteView kUdpSocketRequest = "u";
constexpr ByteView kStubRecordingRequest = "r";
constexpr ByteView kSilentStubRequest = "s";
constexpr std::size_t kMaxTextBytes = std::size_t{64} << 10;

// All replicas get these variables, so that traced and native replays run the same instructions.
// The tunables select glibc's SSE2 routines, which the tracer can decode.
constexpr std::array<std::string_view, 2> kReplicaVariables = {
    "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F,-AVX512VL,-AVX512BW,-AVX512DQ,-AVX512CD,-AVX2,-AVX,"
    "-AVX_Fast_Unaligned_Load,-FMA,-SSE4_2,-SSSE3,-ERMS,-FSRM,-RTM,-XSAVEC,-XSAVE",
    "LD_BIND_NOW=1"};

ProgramInvocation make_invocation(const ReplicaSpec& spec) {
  ProgramInvocation invocation = expand_command(spec, spec.port);
  for (const std::string_view variable : kReplicaVariables) {
    set_variable(invocation.environment, variable);
  }
  redirect_notifications(invocation.environment);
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
  // One queue of the kernel's default size. The live service can share the user's quota of 800 KiB.
  set_limit(RLIMIT_MSGQUEUE, 82 << 10);
  set_resource_limit(0, RLIMIT_NOFILE, 1024, 16384);
}

Result<> confine_init(const ReplicaSpec& spec, int channel) {
  close_other_descriptors({channel});
  TOCSIN_RETURN_IF_ERROR(enter_directory(spec.working_directory));
  set_kernel_limits(spec);
  TOCSIN_RETURN_IF_ERROR(enable_loopback_interface());
  for (std::uint8_t index = 0; const std::string& name : spec.interface_names)
    TOCSIN_RETURN_IF_ERROR(add_loopback_name(name, index++));
  if (spec.settings.remote_preamble) TOCSIN_RETURN_IF_ERROR(add_local_route(kRemoteClientAddress));
  // execve gives root the bounding set. With chroot it can get no further than the replica's root,
  // which covers the root of the mount namespace.
  TOCSIN_RETURN_IF_ERROR(limit_bounding_capabilities({CAP_NET_BIND_SERVICE, CAP_SYS_CHROOT}));
  TOCSIN_RETURN_IF_ERROR(inherit_port_capability());
  return disable_address_randomization();
}

// The pool duplicates the descriptors by number. SCM_RIGHTS would fail whenever all processes of
// the user together have more descriptors in flight than the sandbox may open.
Result<> send_descriptor_numbers(int channel,
                                 const std::array<int, kDescriptorCount>& descriptors) {
  Bytes message = "+";
  for (const int descriptor : descriptors) append_big_endian<std::uint32_t>(message, descriptor);
  return send_all(channel, message);
}

// A new open file description discards any offset or flag that the previous replica set.
Result<> reset_output(int output) {
  const Path path = fmt::format("/proc/self/fd/{}", output);
  std::error_code error;
  std::filesystem::permissions(path, std::filesystem::perms::all, error);
  if (error) return make_error("cannot reset the mode of the output file: {}", error.message());
  TOCSIN_RETURN_IF_ERROR(write_file(path, ""));
  TOCSIN_ASSIGN_OR_RETURN(stream, open_for_append(path, 0));
  return redirect_standard_streams(stream.get());
}

Result<> send_client_sockets(int channel, Protocol protocol,
                             std::array<FileDescriptor, kDescriptorCount>& sockets) {
  std::array<int, kDescriptorCount> numbers{};
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    TOCSIN_ASSIGN_OR_RETURN(socket, create_replay_client(protocol));
    numbers[index] = socket.get();
    sockets[index] = std::move(socket);
  }
  return send_descriptor_numbers(channel, numbers);
}

Bytes encode_text(ByteView text) {
  Bytes message;
  append_big_endian<std::uint32_t>(message, text.size());
  return message.append(text);
}

Result<Bytes> receive_text(int channel) {
  TOCSIN_ASSIGN_OR_RETURN(header, receive_exactly(channel, sizeof(std::uint32_t)));
  const std::size_t length = load_big_endian<std::uint32_t>(header);
  if (length > kMaxTextBytes) return make_error("text length={} is invalid", length);
  return length == 0 ? Bytes() : receive_exactly(channel, length);
}

Result<> send_stub_recording(int channel, StubServer& stubs) {
  const Result<Bytes> is_failing = receive_exactly(channel, 1);
  TOCSIN_RETURN_IF_ERROR(is_failing);
  return send_all(channel,
                  "+" + encode_text(stubs.restart_recording(is_failing->starts_with('1'))));
}

// The init process is traced, so the exit of an orphan can stop it before it answers.
void wait_for_init(int channel, int init_process_id) {
  while (!wait_until_readable(channel, std::chrono::milliseconds(1))) resume_task(init_process_id);
}

Result<> serve_requests(const ReplicaSpec& spec, const SeccompProgram& policy, int channel) {
  TOCSIN_ASSIGN_OR_RETURN(diagnostics, open_socket_diagnostics(spec.protocol));
  TOCSIN_ASSIGN_OR_RETURN(stubs, StubServer::create(spec.settings.backend_stubs));
  TOCSIN_ASSIGN_OR_RETURN(output, create_memory_file(""));
  TOCSIN_RETURN_IF_ERROR(policy.install());
  const ScratchSpace scratch(spec);
  const ProgramInvocation invocation = make_invocation(spec);
  std::array<FileDescriptor, kDescriptorCount> client_sockets;
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(request, receive_exactly(channel, 1));
    if (request == kStubRecordingRequest) {
      TOCSIN_RETURN_IF_ERROR(send_stub_recording(channel, stubs));
      stubs.serve_until_readable(channel);
      continue;
    }
    if (request == kSilentStubRequest) {
      TOCSIN_RETURN_IF_ERROR(send_all(channel, stubs.end_silent_connections() ? "+1" : "+0"));
      stubs.serve_until_readable(channel);
      continue;
    }
    if (request == kTcpSocketRequest || request == kUdpSocketRequest) {
      const Protocol protocol = request == kTcpSocketRequest ? Protocol::Tcp : Protocol::Udp;
      TOCSIN_RETURN_IF_ERROR(send_client_sockets(channel, protocol, client_sockets));
      stubs.serve_until_readable(channel);
      continue;
    }
    kill_all_children();
    stubs.close_connections();
    if (has_system_v_objects()) return make_error("a replica left System V IPC objects");
    TOCSIN_RETURN_IF_ERROR(scratch.restore_content());
    if (has_notification_variable(spec.environment))
      stubs.set_notification_sink(bind_notification_sink());
    TOCSIN_RETURN_IF_ERROR(reset_output(output.get()));
    TOCSIN_ASSIGN_OR_RETURN(client, create_replay_client(spec.protocol));
    TOCSIN_ASSIGN_OR_RETURN(probe,
                            spec.protocol == Protocol::Udp || !spec.settings.extra_listeners.empty()
                                ? reserve_port(Protocol::Udp, 0)
                                : FileDescriptor());
    TOCSIN_RETURN_IF_ERROR(send_descriptor_numbers(
        channel, {client.get(), diagnostics.get(), probe.get(), output.get()}));
    TOCSIN_RETURN_IF_ERROR(spawn_activated_program(invocation, spec.activated_sockets));
    stubs.serve_until_readable(channel);
  }
}

}  // namespace

void run_sandbox_init(const ReplicaSpec& spec, const SeccompProgram& policy, int channel,
                      const std::function<Result<>()>& enter_sandbox) {
  const Result<> result = enter_sandbox()
                              .and_then([&] { return send_all(channel, "+"); })
                              .and_then([&] { return confine_init(spec, channel); })
                              .and_then([&] { return serve_requests(spec, policy, channel); });
  std::ignore = send_all(channel, "-" + result.error().message.substr(0, kMaxErrorBytes));
  std::_Exit(EXIT_FAILURE);
}

Result<> receive_init_status(int channel) {
  TOCSIN_ASSIGN_OR_RETURN(status, receive_exactly(channel, 1));
  if (status != "+") return make_error("{}", receive_available(channel, Protocol::Tcp).data);
  return {};
}

Result<> request_replica(int channel) { return send_all(channel, "+"); }

Result<ReplayDescriptors> receive_replay_descriptors(int channel, int init_process_id) {
  TOCSIN_RETURN_IF_ERROR(receive_init_status(channel));
  TOCSIN_ASSIGN_OR_RETURN(numbers, receive_exactly(channel, kDescriptorCount * sizeof(int)));
  std::array<FileDescriptor, kDescriptorCount> copies;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    const auto number = static_cast<int>(
        load_big_endian<std::uint32_t>(ByteView(numbers).substr(index * sizeof(int))));
    if (number < 0) continue;
    copies[index] = duplicate_task_descriptor(init_process_id, init_process_id, number);
    if (copies[index].is_valid()) continue;
    // The init process may have failed since, and then has sent the reason.
    if (wait_until_readable(channel, {}))
      return receive_replay_descriptors(channel, init_process_id);
    return make_system_error("cannot duplicate descriptor={} of the init process", number);
  }
  return ReplayDescriptors{std::move(copies[0]),
                           std::move(copies[1]),
                           std::move(copies[2]),
                           std::move(copies[3]),
                           channel,
                           init_process_id};
}

Result<std::vector<FileDescriptor>> request_client_sockets(int channel, int init_process_id,
                                                           Protocol protocol) {
  TOCSIN_RETURN_IF_ERROR(
      send_all(channel, protocol == Protocol::Tcp ? kTcpSocketRequest : kUdpSocketRequest));
  wait_for_init(channel, init_process_id);
  TOCSIN_ASSIGN_OR_RETURN(copies, receive_replay_descriptors(channel, init_process_id));
  std::vector<FileDescriptor> sockets;
  for (FileDescriptor* socket :
       {&copies.client, &copies.diagnostics, &copies.delivery_probe, &copies.output})
    sockets.push_back(std::move(*socket));
  return sockets;
}

Result<Bytes> exchange_stub_recording(const ReplayDescriptors& descriptors, bool is_failing) {
  const int channel = descriptors.init_channel;
  TOCSIN_RETURN_IF_ERROR(
      send_all(channel, Bytes(kStubRecordingRequest) + (is_failing ? '1' : '0')));
  wait_for_init(channel, descriptors.init_process_id);
  TOCSIN_RETURN_IF_ERROR(receive_init_status(channel));
  return receive_text(channel);
}

Result<bool> request_end_of_silent_stubs(const ReplayDescriptors& descriptors) {
  const int channel = descriptors.init_channel;
  TOCSIN_RETURN_IF_ERROR(send_all(channel, kSilentStubRequest));
  wait_for_init(channel, descriptors.init_process_id);
  TOCSIN_RETURN_IF_ERROR(receive_init_status(channel));
  return receive_exactly(channel, 1).map([](const Bytes& result) { return result == "1"; });
}

}  // namespace tocsin
