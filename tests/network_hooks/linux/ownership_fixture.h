#pragma once

#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {

// For sockets that share a port with the service's.
class OwnershipFixture : public KernelFixture {
 protected:
  struct Service {
    GuardServiceSettings settings;
    NetworkAttachment attachment;
  };

  // Binds with SO_REUSEPORT, and listens for TCP. "::" takes no IPv4. The default cgroup is no
  // service's.
  FileDescriptor bind_socket(const std::string& address, const Path& cgroup_directory = {}) {
    const SocketAddress local = require_value(to_socket_address({address, settings_.listen.port}));
    FileDescriptor descriptor =
        run_in_cgroup(cgroup_directory.empty() ? testbed_.cgroup_root_ / "test" : cgroup_directory,
                      [&] { return open_socket(settings_.protocol, local); });
    enable_option(descriptor.get(), SOL_SOCKET, SO_REUSEPORT);
    if (local.address().is_v6()) enable_option(descriptor.get(), IPPROTO_IPV6, IPV6_V6ONLY);
    EXPECT_EQ(bind(descriptor.get(), local.data(), local.size()), 0);
    if (settings_.protocol == Protocol::Tcp) {
      EXPECT_EQ(listen(descriptor.get(), 256), 0);
    }
    return descriptor;
  }

  void start_sharing_service(const std::string& address) {
    service_socket_ = bind_socket(address, attachment_.cgroup_directory);
    service_process_ = hold_socket(service_socket_);
  }

  static void enable_option(int descriptor, int level, int option) {
    const int is_enabled = 1;
    EXPECT_EQ(setsockopt(descriptor, level, option, &is_enabled, sizeof(is_enabled)), 0);
  }

  // The fixture's functions then act on the service of `service`.
  void select_service(const Service& service) {
    settings_ = service.settings;
    attachment_ = service.attachment;
  }

  // Returns two services of one guard, which are not attached yet. The first is selected.
  std::array<Service, 2> configure_two_services() {
    std::array services = {Service{settings_, attachment_}, Service{settings_, attachment_}};
    services[1].settings.name += "_2";
    services[1].attachment.service_id = kServiceId + 1;
    services[1].attachment.cgroup_directory = testbed_.cgroup_root_ / "second";
    create_agent();
    require_value(configure_guard({services[0].settings, services[1].settings}));
    return services;
  }

  // The gate stays closed until report_service_start.
  void attach_selected_service() {
    require_value(
        testbed_.hooks_->attach_service(attachment_.service_id, attachment_.cgroup_directory));
    connect_guard();
  }

  // Each is a flow of its own, because its socket stays open.
  void send_datagram(const std::string& address, ByteView payload) {
    const SocketAddress destination =
        require_value(to_socket_address({address, settings_.listen.port}));
    const FileDescriptor& client = clients_.emplace_back(open_socket(Protocol::Udp, destination));
    enable_option(client.get(), SOL_SOCKET, SO_BROADCAST);
    ASSERT_EQ(sendto(client.get(), payload.data(), payload.size(), 0, destination.data(),
                     destination.size()),
              std::ssize(payload));
  }

  // Appends the datagrams that the socket has now. Returns their total count.
  static std::size_t collect_datagrams(const FileDescriptor& socket,
                                       std::vector<Bytes>& datagrams) {
    std::array<char, 256> buffer{};
    for (ssize_t length = 0;
         (length = recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT)) >= 0;)
      datagrams.emplace_back(buffer.data(), length);
    return datagrams.size();
  }

  std::vector<Bytes> await_datagrams(const FileDescriptor& socket, std::size_t count) {
    std::vector<Bytes> datagrams;
    run_until([&] { return collect_datagrams(socket, datagrams) >= count; });
    return datagrams;
  }

 private:
  std::vector<FileDescriptor> clients_;
};

}  // namespace tocsin
