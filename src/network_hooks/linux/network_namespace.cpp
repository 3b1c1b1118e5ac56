#include "network_hooks/linux/network_namespace.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/netlink.h>
#include <sched.h>
#include <sys/socket.h>

#include <cstring>

#include "network_hooks/linux/datagram_injection.h"
#include "network_hooks/linux/netlink_socket.h"

namespace tocsin {
namespace {

// `function` returns a Result.
template <typename Function>
auto run_in_namespace(const FileDescriptor& file, const Function& function,
                      const FileDescriptor& original = open_own_network_namespace())
    -> decltype(function()) {
  if (!original.is_valid() || setns(file.get(), CLONE_NEWNET) != 0)
    return make_system_error("cannot enter a network namespace");
  auto result = function();
  if (setns(original.get(), CLONE_NEWNET) != 0) std::abort();
  return result;
}

}  // namespace

FileDescriptor open_own_network_namespace() {
  return FileDescriptor(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
}

Result<NetworkNamespace> NetworkNamespace::open(FileDescriptor file) {
  NetworkNamespace result;
  result.file_ = std::move(file);
  TOCSIN_ASSIGN_OR_RETURN(socket, result.open_diagnostics_socket());
  socklen_t length = sizeof(result.cookie_);
  if (getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &result.cookie_, &length) != 0)
    return make_system_error("cannot read SO_NETNS_COOKIE, which needs Linux 5.14");
  result.diagnostics_socket_ = std::move(socket);
  return result;
}

Result<FileDescriptor> NetworkNamespace::open_diagnostics_socket() const {
  return run_in_namespace(file_, [] { return open_netlink_socket(NETLINK_SOCK_DIAG); });
}

Result<PacketQueue> NetworkNamespace::add_queue(std::uint32_t service_id,
                                                const MatchPrograms& programs,
                                                const std::shared_ptr<DescriptorStore>& store) {
  return run_in_namespace(file_, [&]() -> Result<PacketQueue> {
    if (!firewall_) {
      TOCSIN_ASSIGN_OR_RETURN(
          socket, open_stored_netfilter_socket(store, fmt::format("tables_{}", cookie_)));
      TOCSIN_ASSIGN_OR_RETURN(firewall, FirewallTable::create(std::move(socket), programs));
      firewall_ = std::move(firewall);
    }
    TOCSIN_ASSIGN_OR_RETURN(socket, open_stored_netfilter_socket(
                                        store, fmt::format("queue_{}_{}", cookie_, service_id)));
    TOCSIN_ASSIGN_OR_RETURN(queue, PacketQueue::open(std::move(socket), service_id));
    TOCSIN_RETURN_IF_ERROR(firewall_->set_queue(service_id, queue.get_number()));
    return queue;
  });
}

Result<QueueUsage> NetworkNamespace::read_queue_usage(const PacketQueue& queue) const {
  return run_in_namespace(file_, [&] { return queue.read_usage(); });
}

bool NetworkNamespace::inject_packet(ByteView packet, const FlowKey& flow,
                                     std::uint32_t interface_index, std::uint32_t mark) const {
  const auto inject = [&]() -> Result<bool> {
    return tocsin::inject_packet(packet, flow, interface_index, mark);
  };
  return run_in_namespace(file_, inject).value_or(false);
}

ConnectionState NetworkNamespace::query_connection(int program, std::uint32_t attachment_id,
                                                   const FlowKey& flow,
                                                   std::uint32_t& interface_index) const {
  ConnectionQuery query{attachment_id, flow};
  std::array<char, kEthernetHeaderBytes + sizeof(query)> frame{};
  std::memcpy(&frame[kEthernetHeaderBytes], &query, sizeof(query));
  __sk_buff context{};
  bpf_test_run_opts options{.sz = sizeof(options),
                            .data_in = frame.data(),
                            .data_out = frame.data(),
                            .data_size_in = frame.size(),
                            .data_size_out = frame.size(),
                            .ctx_in = &context,
                            .ctx_size_in = sizeof(context)};
  // A thread that makes queries stays in its namespace between them.
  thread_local const FileDescriptor own_namespace = open_own_network_namespace();
  const auto run_program = [&] {
    context.ifindex = interface_index;
    if (bpf_prog_test_run_opts(program, &options) == 0)
      std::memcpy(&query, &frame[kEthernetHeaderBytes], sizeof(query));
  };
  const auto run_query = [&]() -> Result<> {
    run_program();
    if (query.state.kind != kNoConnection || query.bound_interface_index == 0) return {};
    interface_index = query.bound_interface_index;
    run_program();
    return {};
  };
  std::ignore = run_in_namespace(file_, run_query, own_namespace);
  return query.state;
}

}  // namespace tocsin
