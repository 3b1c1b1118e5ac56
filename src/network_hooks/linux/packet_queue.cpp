#include "network_hooks/linux/packet_queue.h"

#include <libmnl/libmnl.h>
#include <netinet/in.h>
// The kernel's headers need the C library's.
#include <linux/netfilter.h>

extern "C" {
#include <libnetfilter_queue/libnetfilter_queue.h>
}

#include <array>
#include <sstream>

#include "network_hooks/linux/netlink_socket.h"
#include "network_hooks/linux/service_memory.h"
#include "platform/files.h"
#include "platform/linux/process/process_control.h"

namespace tocsin {
namespace {

// Other software uses low numbers.
constexpr std::uint32_t kFirstQueueNumber = 40000;
constexpr std::uint32_t kQueueNumberCount = 20000;
constexpr std::uint32_t kQueueNumberStride = 4099;
constexpr int kMaxBindAttemptCount = 64;
constexpr std::uint32_t kMaxQueueLength = 32768;
constexpr int kSocketBufferBytes = 8 << 20;   // The kernel doubles it.
constexpr int kRepeatBufferBytes = 64 << 20;  // For all that a guard can hold.
constexpr int kPriorityAttribute = 21;        // NFQA_PRIORITY, which the library's header lacks.

using MessageBuffer = std::array<nlmsghdr, 16>;

nlmsghdr* start_message(MessageBuffer& buffer, int type, std::uint16_t queue_number) {
  return nfq_nlmsg_put(reinterpret_cast<char*>(buffer.data()), type, queue_number);
}

// Fails unless the socket has a queue in the calling thread's network namespace.
Result<QueueUsage> read_socket_usage(int socket) {
  sockaddr_nl address{};
  socklen_t length = sizeof(address);
  getsockname(socket, reinterpret_cast<sockaddr*>(&address), &length);
  if (address.nl_pid == 0) return make_error("the netlink socket is not bound");
  TOCSIN_ASSIGN_OR_RETURN(table, read_file("/proc/thread-self/net/netfilter/nfnetlink_queue"));
  std::istringstream lines(table);
  // The columns are the queue's number, its port ID, its length, and five more up to the last ID.
  for (std::array<std::uint32_t, 9> row{}; lines;) {
    for (std::uint32_t& value : row) lines >> value;
    if (lines && row[1] == address.nl_pid)
      return QueueUsage{static_cast<std::uint16_t>(row[0]), row[2], row[7]};
  }
  return make_error("the kernel lists no queue of port_id={}", address.nl_pid);
}

}  // namespace

Result<PacketQueue> PacketQueue::open(StoredDescriptor socket, std::uint32_t service_id) {
  setsockopt(socket->get(), SOL_SOCKET, SO_RCVBUFFORCE, &kSocketBufferBytes, sizeof(int));
  if (const Result<QueueUsage> usage = read_socket_usage(socket->get()))
    return PacketQueue(std::move(socket), usage->queue_number, usage->last_packet_id);
  for (int attempt = 0; attempt < kMaxBindAttemptCount; ++attempt) {
    const auto number = static_cast<std::uint16_t>(
        kFirstQueueNumber + (service_id + attempt * kQueueNumberStride) % kQueueNumberCount);
    // Without NFQA_CFG_F_GSO, the kernel divides merged packets into their segments and datagrams.
    MessageBuffer buffer{};
    nlmsghdr* message = start_message(buffer, NFQNL_MSG_CONFIG, number);
    nfq_nlmsg_cfg_put_cmd(message, AF_UNSPEC, NFQNL_CFG_CMD_BIND);
    nfq_nlmsg_cfg_put_params(message, NFQNL_COPY_PACKET, kQueueCopyBytes);
    nfq_nlmsg_cfg_put_qmaxlen(message, kMaxQueueLength);
    errno = exchange_netlink_messages(socket->get(), get_message_bytes(*message));
    if (errno == 0) return PacketQueue(std::move(socket), number, 0);
    if (errno != EPERM && errno != EBUSY) break;  // Those mean that another socket has the number.
  }
  return make_system_error("cannot bind a packet queue; it needs CONFIG_NETFILTER_NETLINK_QUEUE");
}

PacketQueue::PacketQueue(StoredDescriptor socket, std::uint16_t number,
                         std::uint32_t recent_packet_id)
    : socket_(std::move(socket)),
      number_(number),
      id_(get_socket_cookie(socket_->get())),
      recent_packet_id_(recent_packet_id) {}

void PacketQueue::unbind_socket() {
  MessageBuffer buffer{};
  nlmsghdr* message = start_message(buffer, NFQNL_MSG_CONFIG, number_);
  nfq_nlmsg_cfg_put_cmd(message, AF_UNSPEC, NFQNL_CFG_CMD_UNBIND);
  verdicts_ += get_message_bytes(*message);
  send_verdicts();
}

// The firewall passes a packet with its service's tag, unless another service gets a copy too.
void PacketQueue::accept_packet(std::uint32_t packet_id, std::uint32_t mark, ByteView replacement) {
  add_verdict(NFQNL_MSG_VERDICT, packet_id, NF_REPEAT, mark, replacement);
}

Result<QueueUsage> PacketQueue::read_usage() const { return read_socket_usage(get_socket()); }

void PacketQueue::accept_all_packets() { add_verdict_for_all(NF_ACCEPT); }

void PacketQueue::drop_packet(std::uint32_t packet_id) {
  add_verdict(NFQNL_MSG_VERDICT, packet_id, NF_DROP);
}

void PacketQueue::repeat_packet(std::uint32_t packet_id) {
  add_verdict(NFQNL_MSG_VERDICT, packet_id, NF_REPEAT);
}

void PacketQueue::add_verdict(int message_type, std::uint32_t packet_id, int verdict,
                              std::uint32_t mark, ByteView replacement) {
  const std::size_t offset = verdicts_.size();
  verdicts_.resize(offset + sizeof(MessageBuffer) + replacement.size());
  nlmsghdr* message = nfq_nlmsg_put(&verdicts_[offset], message_type, number_);
  nfq_nlmsg_verdict_put(message, static_cast<int>(packet_id), verdict);
  static const bool can_set_priority = is_kernel_at_least("5.18");
  if (mark != 0)
    mnl_attr_put_u32(message, can_set_priority ? kPriorityAttribute : int{NFQA_MARK}, htonl(mark));
  if (!replacement.empty())
    nfq_nlmsg_verdict_put_pkt(message, replacement.data(), replacement.size());
  verdicts_.resize(offset + get_message_bytes(*message).size());
  if (message_type == NFQNL_MSG_VERDICT) recent_packet_id_ = packet_id;
}

// A batch verdict applies up to an ID, and the kernel compares IDs modulo 2^32.
void PacketQueue::add_verdict_for_all(int verdict) {
  add_verdict(NFQNL_MSG_VERDICT_BATCH, recent_packet_id_ + (1U << 30), verdict);
}

// The kernel reports a packet that it has already discarded to the reader.
void PacketQueue::send_verdicts() {
  if (const auto number = std::exchange(confirmation_number_, std::nullopt))
    verdicts_ +=
        get_message_bytes({sizeof(nlmsghdr), NLMSG_NOOP, NLM_F_REQUEST | NLM_F_ACK, *number});
  if (!verdicts_.empty()) send(socket_->get(), verdicts_.data(), verdicts_.size(), 0);
  verdicts_.clear();
}

// A packet that arrives after the last read keeps its message. Repeating it too would make the
// verdict on that message fail, and the guard would inject a duplicate.
void PacketQueue::repeat_all_packets(std::uint32_t last_packet_id) {
  struct {
    nlmsghdr header;
    nfgenmsg queue;
    nlattr attribute;
    std::uint32_t packet_id;
  } message{};
  for (std::uint32_t count = 0; count <= kMaxQueueLength; ++count) {
    if (recv(socket_->get(), &message, sizeof(message), MSG_DONTWAIT) < 0) {
      if (errno != ENOBUFS) break;
    } else if (message.header.nlmsg_type != NLMSG_ERROR &&
               message.attribute.nla_type == NFQA_PACKET_HDR &&
               static_cast<std::int32_t>(ntohl(message.packet_id) - last_packet_id) > 0) {
      last_packet_id = ntohl(message.packet_id);
    }
  }
  setsockopt(socket_->get(), SOL_SOCKET, SO_RCVBUFFORCE, &kRepeatBufferBytes, sizeof(int));
  add_verdict(NFQNL_MSG_VERDICT_BATCH, last_packet_id, NF_REPEAT);
  send_verdicts();
  setsockopt(socket_->get(), SOL_SOCKET, SO_RCVBUFFORCE, &kSocketBufferBytes, sizeof(int));
}

}  // namespace tocsin
