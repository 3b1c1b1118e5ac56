#pragma once

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <fcntl.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/wait.h>

#include <atomic>
#include <mutex>

#include "guard/kernel/linux/capture_rings.h"
#include "network_hooks/linux/network_hooks.h"
#include "network_hooks/linux/pin_layout.h"
#include "platform/clock.h"
#include "tests/guard/guard_fixture.h"
#include "tests/process_hooks/linux/hook_environment.h"

namespace tocsin {

struct HookTestbed : HookEnvironment {
  using HookEnvironment::cgroup_root_, HookEnvironment::hooks_, HookEnvironment::pin_directory_,
      HookEnvironment::remove_cgroup, HookEnvironment::SetUp, HookEnvironment::start_in_cgroup,
      HookEnvironment::TearDown;
  void TestBody() override {}
};

// Sends segments of its own choice within an established IPv4 connection.
class SegmentSender {
 public:
  explicit SegmentSender(const TestSocket& client, std::uint16_t service_port)
      : client_(get_local_address(client.get_descriptor())), service_port_(service_port) {
    const auto set_option = [&](int option, int value) {
      EXPECT_EQ(setsockopt(client.get_descriptor(), IPPROTO_TCP, option, &value, sizeof(value)), 0);
    };
    set_option(TCP_REPAIR, 1);
    for (const auto& [queue, sequence] :
         {std::pair(TCP_SEND_QUEUE, &sequence_), std::pair(TCP_RECV_QUEUE, &acknowledgement_)}) {
      set_option(TCP_REPAIR_QUEUE, queue);
      socklen_t length = sizeof(*sequence);
      getsockopt(client.get_descriptor(), IPPROTO_TCP, TCP_QUEUE_SEQ, sequence, &length);
    }
    set_option(TCP_REPAIR, -1);  // Without a window probe.
  }

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  // `offset` counts from the client's next byte. TCP discards a segment that is not is_valid.
  void send_segment(std::uint32_t offset, ByteView payload, bool is_valid = true,
                    std::uint8_t flags = TH_ACK) const {
    const std::uint32_t address = htonl(client_.address().to_v4().to_uint());
    tcphdr header{};
    header.th_sport = htons(client_.port());
    header.th_dport = htons(service_port_);
    header.th_seq = htonl(sequence_ + offset);
    header.th_ack = htonl(acknowledgement_ + (is_valid ? 0 : 1000));
    header.th_off = sizeof(header) / 4;
    header.th_flags = flags;
    header.th_win = htons(1000);
    const std::array<std::uint32_t, 3> prefix = {
        address, htonl(INADDR_LOOPBACK),
        htonl(IPPROTO_TCP << 16 | (sizeof(header) + payload.size()))};
    const auto encode = [&] {
      return Bytes(reinterpret_cast<const char*>(&header), sizeof(header)) + Bytes(payload);
    };
    header.th_sum = compute_checksum(
        Bytes(reinterpret_cast<const char*>(prefix.data()), sizeof(prefix)) + encode());
    header.th_sum ^= checksum_error;
    const SocketAddress destination(asio::ip::address_v4::loopback(), 0);
    const Bytes segment = encode();
    ASSERT_EQ(sendto(socket_.get(), segment.data(), segment.size(), 0, destination.data(),
                     destination.size()),
              std::ssize(segment));
  }

  std::uint16_t checksum_error = 0;  // The bits to invert.

 private:
  static std::uint16_t compute_checksum(ByteView bytes) {
    std::uint32_t sum = 0;
    for (std::size_t index = 0; index < bytes.size(); ++index)
      sum += std::uint8_t(bytes[index]) << (index % 2 == 0 ? 8 : 0);
    while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
    return htons(~sum);
  }

  FileDescriptor socket_{socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_TCP)};
  SocketAddress client_;
  std::uint16_t service_port_;
  std::uint32_t sequence_ = 0;
  std::uint32_t acknowledgement_ = 0;
};

// Plays systemd, which keeps the loader's descriptors.
struct TestDescriptorStore final : DescriptorStore {
  FileDescriptor take_descriptor(const std::string& name) override {
    const std::scoped_lock lock(mutex);
    return FileDescriptor(descriptors.contains(name) ? duplicate_descriptor(descriptors[name].get())
                                                     : -1);
  }
  void add_descriptor(const std::string& name, int descriptor) override {
    const std::scoped_lock lock(mutex);
    descriptors[name] = FileDescriptor(duplicate_descriptor(descriptor));
  }
  void remove_descriptor(const std::string& name) override {
    const std::scoped_lock lock(mutex);
    if (!is_loader_killed) descriptors.erase(name);
  }
  static int duplicate_descriptor(int descriptor) { return fcntl(descriptor, F_DUPFD_CLOEXEC, 0); }

  std::mutex mutex;
  std::map<std::string, FileDescriptor> descriptors;
  std::atomic<bool> is_loader_killed = false;
};

// The real hooks and a real guard without capabilities, in a new network namespace and cgroup. The
// test plays the agent, the screeners, the clients and the service.
class KernelFixture : public GuardFixture {
 protected:
  static constexpr std::uint32_t kServiceId = 5;
  static constexpr std::uint16_t kPort = 7000;

  void SetUp() override {
    testbed_.SetUp();
    if (IsSkipped() || HasFailure()) return;
    enter_new_network();
    std::filesystem::create_directory(testbed_.cgroup_root_ / "test");
    original_cgroup_ = testbed_.cgroup_root_.parent_path();
    enter_cgroup(testbed_.cgroup_root_ / "test");
    attachment_ = {kServiceId, testbed_.cgroup_root_ / "service", /*is_enforced=*/true};
    load_hooks();
    settings_.data_path = DataPath::Kernel;
    settings_.listen = {"127.0.0.1", kPort};
    options_.guard_command = {"/usr/bin/setpriv", "--bounding-set=-all",
                              get_sibling_path("tocsin-guard")};
  }

  void TearDown() override {
    guard_.reset();
    hooks_.reset();
    if (!original_cgroup_.empty()) enter_cgroup(original_cgroup_);
    testbed_.TearDown();
  }

  static void run_shell(const std::string& command) {
    ASSERT_EQ(std::system(("PATH=$PATH:/usr/sbin; " + command).c_str()), 0) << command;  // NOLINT
  }

  static void enter_new_network() {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    run_shell("ip link set lo up");
  }

  static void enter_cgroup(const Path& directory) {
    std::filesystem::create_directories(directory);
    require_value(write_file(directory / "cgroup.procs", "0"));
  }

  // A socket belongs to the cgroup in which it was created.
  template <typename Function>
  auto run_in_cgroup(const Path& directory, const Function& function) {
    enter_cgroup(directory);
    auto result = function();
    enter_cgroup(testbed_.cgroup_root_ / "test");
    return result;
  }

  FileDescriptor open_service_socket(Protocol protocol, const Endpoint& endpoint) {
    return run_in_cgroup(attachment_.cgroup_directory, [&] {
      return require_value(open_listener(protocol, *to_socket_address(endpoint)));
    });
  }

  // Starts a process of the service that has the socket open, for the loader to find.
  ChildProcess hold_socket(const FileDescriptor& socket) {
    return run_in_cgroup(attachment_.cgroup_directory, [&] {
      return require_value(ChildProcess::spawn({{"/bin/sleep", "600"}, {{3, socket.get()}}}));
    });
  }

  void load_hooks() {
    hooks_ =
        require_value(NetworkHooks::load(testbed_.pin_directory_, testbed_.cgroup_root_, store_));
  }

  // Unlike hooks_.reset(), which is a stop of its unit, it leaves the descriptors in the store.
  void kill_loader() {
    store_->is_loader_killed = true;
    hooks_.reset();
    store_->is_loader_killed = false;
  }

  void kill_guard() {
    kill(guard_->get_guard_pid().value(), SIGKILL);
    run_until([&] { return !guard_losses_.empty() && guard_->is_connected(); });
  }

  // For a test whose service gives no reply. A block would await one that a replica has given.
  void use_silent_replicas() {
    replica_model_ = [](const ReplicaRun& run) {
      screening_wire::Result result = run_marker_replica(run);
      result.set_has_reply(false);
      return result;
    };
  }

  void use_udp() {
    settings_.protocol = Protocol::Udp;
    settings_.framing = Framing::Datagram;
  }

  void start_service() {
    service_socket_ = open_service_socket(settings_.protocol, settings_.listen);
    service_process_ = hold_socket(service_socket_);
  }

  // The listener's last holder is the test, so the service does not count as killed.
  void stop_service() {
    service_process_.reset();
    service_socket_.reset();
  }

  void attach_service() {
    require_value(testbed_.hooks_->attach_service(kServiceId, attachment_.cgroup_directory));
    create_agent();
    require_value(configure_guard({settings_}));
    connect_guard();
    report_service_start();
    open_gate();
  }

  void start_attached_service() {
    start_service();
    attach_service();
  }

  void connect_guard() {
    guard_->set_kernel_channel(settings_.name, require_value(hooks_->attach_service(attachment_)));
    await_guard();
  }

  void await_guard() {
    wait_for_status([](const GuardServiceStatus& status) { return status.listen_error.empty(); });
  }

  void report_service_start() {
    guard_->set_backend(settings_.name, settings_.listen, nullptr,
                        {{settings_.listen.address, settings_.listen, settings_.protocol}});
  }

  void wait_for_status(const std::function<bool(const GuardServiceStatus&)>& predicate) {
    if (!wait_until([&] { return predicate(get_status()); }))
      throw std::runtime_error("the status did not change: " + get_status().listen_error);
  }

  void wait_for_counter(std::uint64_t GuardCounters::*counter, std::uint64_t min_count = 1) {
    wait_for_status([&](const auto& status) { return status.counters.*counter >= min_count; });
  }

  // The gate is closed. Returns once the input is in the queue.
  void send_held_input(TestSocket& client, ByteView input = "held\n") {
    const std::uint64_t held_count = get_status().counters.held_count;
    client.send_bytes(input);
    wait_for_counter(&GuardCounters::held_count, held_count + 1);
  }

  // A process of the service dies of SIGSEGV.
  void crash_process() {
    ChildProcess process = HookTestbed::start_in_cgroup(
        attachment_.cgroup_directory, {"/bin/sh", "-c", "ulimit -c 0; kill -SEGV $$"});
    siginfo_t information{};
    waitid(P_PID, process.get_pid(), &information, WEXITED | WNOWAIT);
  }

  // The session whose last message is `message`, or an empty one.
  ObservedSession find_session(ByteView message) {
    for (ObservedSession& session : get_recent_sessions()) {
      if (session.messages.back() == message) return session;
    }
    return {};
  }

  // As the service. UDP only.
  Bytes receive_datagram() {
    return TestSocket(io_context_, FileDescriptor(dup(service_socket_.get()))).receive_datagram();
  }

  [[nodiscard]] bool has_service_input() const {
    return wait_until_readable(service_socket_.get(), {});
  }

  static void expect_blocked(TestConnection& connection, ByteView input) {
    connection.client.send_bytes(input);
    EXPECT_EQ(connection.service.receive_until_end(), "<reset>");
    EXPECT_EQ(connection.client.receive_until_end(), "<reset>");
  }

  enum class QueueColumn : std::uint8_t {
    Length = 2,
    QueueDropCount = 5,
    SocketDropCount,
    PacketCount
  };

  // Of the first queue, since its creation.
  static std::uint64_t read_queue_counter(QueueColumn column) {
    const Bytes table = require_value(read_file("/proc/net/netfilter/nfnetlink_queue"));
    return std::stoull(std::string(split_words(table, " ").at(static_cast<std::size_t>(column))));
  }
  static std::uint64_t count_queued_packets() {
    return read_queue_counter(QueueColumn::PacketCount);
  }

  void pause_guard() const {
    const int guard_id = guard_->get_guard_pid().value();
    kill(guard_id, SIGSTOP);
    siginfo_t information{};
    ASSERT_EQ(waitid(P_PID, guard_id, &information, WSTOPPED), 0);
  }
  void resume_guard() const { kill(guard_->get_guard_pid().value(), SIGCONT); }

  [[nodiscard]] CaptureRings map_service_memory() const {
    const Path path = get_layout_directory(testbed_.pin_directory_) / kMemoryDirectory /
                      std::to_string(kServiceId);
    return require_value(CaptureRings::map_file(FileDescriptor(bpf_obj_get(path.c_str())),
                                                attachment_.capture_bytes / kBlockDataBytes));
  }

  HookTestbed testbed_;
  Path original_cgroup_;
  NetworkAttachment attachment_;
  std::shared_ptr<TestDescriptorStore> store_ = std::make_shared<TestDescriptorStore>();
  std::unique_ptr<NetworkHooks> hooks_;
  std::optional<ChildProcess> service_process_;
};

}  // namespace tocsin
