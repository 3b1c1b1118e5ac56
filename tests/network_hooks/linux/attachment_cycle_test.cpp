#include <random>
#include <thread>

#include "tests/network_hooks/linux/ownership_fixture.h"

namespace tocsin {
namespace {

constexpr std::size_t kProgramCount = 3;  // Two services, and a program that is never attached.
constexpr std::size_t kFlowCount = 40;    // The even ones are TCP.
constexpr int kMaxPendingCount = 20;

// Each message of a flow is one byte: the flow's index.
struct Flow {
  FileDescriptor client;
  std::atomic<int> sent_count = 0;
  std::atomic<int> received_count = 0;
  std::atomic<std::size_t> program_index = kProgramCount;
};

struct Receiver {
  std::size_t program_index;
  FileDescriptor socket;
};

class KernelAttachmentCycle : public OwnershipFixture, public testing::WithParamInterface<int> {
 protected:
  void start_programs(const std::array<Service, 2>& services) {
    for (std::size_t index = 0; index < kProgramCount; ++index) {
      attachment_.cgroup_directory = index < services.size()
                                         ? services.at(index).attachment.cgroup_directory
                                         : testbed_.cgroup_root_ / "other";
      for (const Protocol protocol : {Protocol::Tcp, Protocol::Udp}) {
        settings_.protocol = protocol;
        FileDescriptor socket = bind_socket("0.0.0.0", attachment_.cgroup_directory);
        const int buffer_bytes = 4 << 20;
        setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof(int));
        processes_.push_back(hold_socket(socket));
        (protocol == Protocol::Tcp ? listeners_ : receivers_).push_back({index, std::move(socket)});
      }
    }
    const SocketAddress address = *to_socket_address(settings_.listen);
    for (std::size_t index = 0; index < kFlowCount; ++index)
      flows_.at(index).client =
          require_value(start_connect(index % 2 == 0 ? Protocol::Tcp : Protocol::Udp, address));
  }

  void run_load(const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
      for (char index = 0; is_sending_ && index < char{kFlowCount}; ++index) {
        Flow& flow = flows_.at(index);
        if (flow.sent_count - flow.received_count >= kMaxPendingCount) continue;
        ++flow.sent_count;
        if (send(flow.client.get(), &index, 1, MSG_NOSIGNAL) != 1) --flow.sent_count;
      }
      for (const Receiver& listener : listeners_) {
        while (auto connection = accept_client(listener.socket.get(), nullptr))
          receivers_.push_back({listener.program_index, std::move(*connection)});
      }
      for (const Receiver& receiver : receivers_) {
        for (char index = 0; recv(receiver.socket.get(), &index, 1, MSG_DONTWAIT) == 1;) {
          flows_.at(index).program_index = receiver.program_index;
          ++flows_.at(index).received_count;
        }
      }
    }
  }

  // Waits until each flow of the programs that are not attached, or of all, delivers new messages.
  // The others must deliver none.
  void check_flows(bool is_gate_open) {
    std::array<int, kFlowCount> sent_counts{};
    std::ranges::transform(flows_, sent_counts.begin(),
                           [](const Flow& flow) { return flow.sent_count.load(); });
    const auto is_served = [&](const Flow& flow) {
      return is_gate_open || !is_attached_.at(flow.program_index);
    };
    for (std::size_t index = 0; index < kFlowCount; ++index) {
      const Flow& flow = flows_.at(index);
      run_until(
          [&] { return !is_served(flow) || flow.received_count > sent_counts.at(index) + 2; });
    }
    for (std::size_t index = 0; index < kFlowCount; ++index) {
      if (is_served(flows_.at(index))) continue;
      EXPECT_LE(flows_.at(index).received_count, sent_counts.at(index)) << "flow_index=" << index;
    }
  }

  std::vector<ChildProcess> processes_;
  std::vector<Receiver> listeners_;
  std::vector<Receiver> receivers_;
  std::array<Flow, kFlowCount> flows_;
  std::array<bool, kProgramCount> is_attached_{};
  std::atomic<bool> is_sending_ = true;
};

TEST_P(KernelAttachmentCycle, loses_nothing_and_gates_exactly_the_attached_programs_of_a_port) {
  run_shell(
      "nft 'add table inet host; add chain inet host early { type filter hook prerouting priority "
      "0; };"
      "add chain inet host input { type filter hook input priority 0; policy drop; };"
      "add rule inet host early meta mark != 0 drop; add rule inet host early ct state new ct mark "
      "set 7;"
      "add rule inet host early meta mark set ct mark; add rule inet host input meta mark 7 "
      "accept'");
  use_udp();
  const std::array<Service, 2> services = configure_two_services();
  start_programs(services);
  for (const Service& service : services) {
    select_service(service);
    report_service_start();
    add_exact_filter({"EXPLOIT\n"});
  }
  open_gate();
  const std::jthread load([this](const std::stop_token& stop) { run_load(stop); });
  check_flows(true);
  std::mt19937 generator(GetParam());
  bool is_gate_open = true;
  for (int step = 0; step < 16; ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    const std::size_t index = generator() % kProgramCount;
    if (index == services.size()) {
      is_gate_open = !is_gate_open;
      is_gate_open ? open_gate() : close_gate();
    } else if (const auto& [settings, attachment] = services.at(index);
               std::exchange(is_attached_.at(index), !is_attached_.at(index))) {
      hooks_->detach_service(attachment.service_id);
      testbed_.hooks_->detach_service(attachment.service_id, attachment.cgroup_directory);
    } else {
      require_value(
          testbed_.hooks_->attach_service(attachment.service_id, attachment.cgroup_directory));
      guard_->set_kernel_channel(settings.name, require_value(hooks_->attach_service(attachment)));
    }
    check_flows(is_gate_open);
  }
  open_gate();
  check_flows(true);
  is_sending_ = false;
  for (const Flow& flow : flows_) {
    run_until([&] { return flow.received_count >= flow.sent_count; });
    EXPECT_EQ(flow.received_count, flow.sent_count) << "flow_index=" << &flow - flows_.data();
  }
}

INSTANTIATE_TEST_SUITE_P(KernelSeeds, KernelAttachmentCycle, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tocsin
