#include "drill/wan_routing.h"

#include <fcntl.h>
#include <libmnl/libmnl.h>
#include <linux/fib_rules.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <asio/ip/network_v4.hpp>
#include <cassert>

namespace tocsin::drill {
namespace {

constexpr std::string_view kDeviceName = "wan";
constexpr std::uint32_t kWanTable = 100;
constexpr std::uint32_t kDeviceQueuePacketCount = 16384;
// From linux/ip.h, which conflicts with the C library's headers.
constexpr std::uint16_t kReversePathFilterSetting = 8;
constexpr std::uint16_t kAcceptLocalSetting = 23;
constexpr std::uint16_t kRouteLocalnetSetting = 26;

// One rtnetlink request whose fixed part is a Header.
template <typename Header>
class Request {
 public:
  Request(std::uint16_t type, const Header& header) {
    message->nlmsg_type = type;
    message->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | (type == RTM_DELRULE ? 0 : NLM_F_CREATE);
    *static_cast<Header*>(mnl_nlmsg_put_extra_header(message, sizeof(header))) = header;
  }

  Result<> send_request() {
    const std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> kernel(
        mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close);
    const std::uint16_t type = message->nlmsg_type;
    if (kernel && mnl_socket_sendto(kernel.get(), message, message->nlmsg_len) > 0) {
      const ssize_t size = mnl_socket_recvfrom(kernel.get(), buffer_.data(), buffer_.size());
      if (size > 0 && mnl_cb_run(buffer_.data(), size, 0, 0, nullptr, nullptr) >= 0) return {};
    }
    return make_system_error("cannot route WAN packets: rtnetlink request with type={}", type);
  }

 private:
  alignas(nlmsghdr) std::array<char, 1024> buffer_{};

 public:
  nlmsghdr* const message = mnl_nlmsg_put_header(buffer_.data());
};

// Loopback addresses may then leave through the device and come back from it.
Result<> enable_device(int device_index) {
  Request request(RTM_SETLINK,
                  ifinfomsg{.ifi_index = device_index, .ifi_flags = IFF_UP, .ifi_change = IFF_UP});
  mnl_attr_put_u32(request.message, IFLA_TXQLEN, kDeviceQueuePacketCount);
  const std::array nests{mnl_attr_nest_start(request.message, IFLA_AF_SPEC),
                         mnl_attr_nest_start(request.message, AF_INET),
                         mnl_attr_nest_start(request.message, IFLA_INET_CONF)};
  mnl_attr_put_u32(request.message, kReversePathFilterSetting, 0);
  mnl_attr_put_u32(request.message, kAcceptLocalSetting, 1);
  mnl_attr_put_u32(request.message, kRouteLocalnetSetting, 1);
  for (nlattr* nest : nests) mnl_attr_nest_end(request.message, nest);
  return request.send_request();
}

Result<> add_default_route(int device_index) {
  Request request(RTM_NEWROUTE, rtmsg{.rtm_family = AF_INET,
                                      .rtm_table = kWanTable,
                                      .rtm_protocol = RTPROT_STATIC,
                                      .rtm_scope = RT_SCOPE_LINK,
                                      .rtm_type = RTN_UNICAST});
  mnl_attr_put_u32(request.message, RTA_OIF, device_index);
  return request.send_request();
}

fib_rule_hdr make_rule(std::uint8_t table, std::uint8_t prefix_length = 0) {
  return {.family = AF_INET,
          .dst_len = prefix_length,
          .src_len = prefix_length,
          .table = table,
          .action = FR_ACT_TO_TBL};
}

// In order of priority: packets within a site stay local, peer packets that a process sends go to
// the device, and all others are local.
Result<> replace_rules(const DrillPlan& plan) {
  for (std::size_t site = 0; site < plan.layout.site_count; ++site) {
    const auto network = asio::ip::make_network_v4(get_site_network(site));
    const auto address = network.address().to_bytes();
    Request request(RTM_NEWRULE, make_rule(RT_TABLE_LOCAL, network.prefix_length()));
    mnl_attr_put_u32(request.message, FRA_PRIORITY, 1);
    mnl_attr_put(request.message, FRA_SRC, address.size(), address.data());
    mnl_attr_put(request.message, FRA_DST, address.size(), address.data());
    TOCSIN_RETURN_IF_ERROR(request.send_request());
  }
  for (const std::uint16_t attribute : {FRA_SPORT_RANGE, FRA_DPORT_RANGE}) {
    const fib_rule_port_range ports{kPeerPort, kPeerPort};
    Request request(RTM_NEWRULE, make_rule(kWanTable));
    mnl_attr_put_u32(request.message, FRA_PRIORITY, 2);
    mnl_attr_put_strz(request.message, FRA_IIFNAME, "lo");
    mnl_attr_put(request.message, attribute, sizeof(ports), &ports);
    TOCSIN_RETURN_IF_ERROR(request.send_request());
  }
  for (const std::uint16_t type : {RTM_NEWRULE, RTM_DELRULE}) {
    Request request(type, make_rule(RT_TABLE_LOCAL));
    mnl_attr_put_u32(request.message, FRA_PRIORITY, type == RTM_NEWRULE ? 3 : 0);
    TOCSIN_RETURN_IF_ERROR(request.send_request());
  }
  return {};
}

}  // namespace

Result<FileDescriptor> divert_wan_packets(const DrillPlan& plan) {
  assert(!plan.is_multi_machine());  // Which would be the machine's own network namespace.
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  kDeviceName.copy(request.ifr_name, kDeviceName.size());
  if (!device.is_valid() || ioctl(device.get(), TUNSETIFF, &request) != 0) {
    return make_system_error("--wan-* and --scan-load need access to /dev/net/tun");
  }
  const auto device_index = static_cast<int>(if_nametoindex(request.ifr_name));
  TOCSIN_RETURN_IF_ERROR(enable_device(device_index));
  TOCSIN_RETURN_IF_ERROR(add_default_route(device_index));
  TOCSIN_RETURN_IF_ERROR(replace_rules(plan));
  return device;
}

}  // namespace tocsin::drill
