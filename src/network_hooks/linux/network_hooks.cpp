#include "network_hooks/linux/network_hooks.h"

#include <bpf/libbpf.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <mutex>
#include <thread>

#include "network_hooks/linux/namespace_watcher.h"
#include "network_hooks/linux/pin_layout.h"
#include "network_hooks/linux/service_relay.h"
#include "platform/clock.h"
#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {
namespace {

constexpr std::chrono::milliseconds kHealthCheckInterval(500);
// The data of an epoll event is a service ID, or one of these.
constexpr std::uint32_t kSampleSource = kServiceIdLimit;
constexpr std::uint32_t kStopSource = kServiceIdLimit + 1;
constexpr std::uint32_t kNamespaceSource = kServiceIdLimit + 2;

// One thread serves the guards of all services, one message at a time for each.
class LoadedNetworkHooks final : public NetworkHooks {
 public:
  LoadedNetworkHooks(std::unique_ptr<KernelPrograms> programs,
                     std::shared_ptr<DescriptorStore> store)
      : programs_(std::move(programs)),
        store_(std::move(store)),
        samples_(ring_buffer__new(programs_->get_sample_map(), &report_sample, this, nullptr),
                 &ring_buffer__free) {}
  LoadedNetworkHooks(const LoadedNetworkHooks&) = delete;
  LoadedNetworkHooks& operator=(const LoadedNetworkHooks&) = delete;
  ~LoadedNetworkHooks() override {
    eventfd_write(stop_event_.get(), 1);
    if (thread_.joinable()) thread_.join();
  }

  Result<> start_thread() {
    if (!samples_) return make_system_error("cannot map the ring buffer of the network hooks");
    TOCSIN_RETURN_IF_ERROR(watch_descriptor(programs_->get_sample_map(), kSampleSource));
    TOCSIN_RETURN_IF_ERROR(watch_descriptor(stop_event_.get(), kStopSource));
    thread_ = std::thread([this] { serve_guards(); });
    return {};
  }

  // Adding or removing a service's memory waits for an RCU grace period, so it is outside the lock.
  Result<FileDescriptor> attach_service(const NetworkAttachment& attachment) override {
    TOCSIN_ASSIGN_OR_RETURN(maps, programs_->add_service(attachment));
    const std::scoped_lock lock(mutex_);
    ServiceRelay& relay =
        relays_.try_emplace(attachment.service_id, *programs_, namespaces_, store_, std::move(maps))
            .first->second;
    close_channel(relay);
    default_namespaces_[attachment.service_id] =
        attachment.network_namespace < 0 ? get_inode_number(open_own_network_namespace())
                                         : read_file_metadata(attachment.network_namespace).inode;
    Result<FileDescriptor> channel = relay.attach_guard(attachment);
    programs_->complete_attachment(attachment.service_id);  // A failure must not open the gate.
    if (!channel) return channel;
    programs_->finish_takeover(attachment.service_id);
    TOCSIN_RETURN_IF_ERROR(watch_descriptor(relay.get_channel(), attachment.service_id));
    return channel;
  }

  Result<> set_activated_ports(std::uint32_t service_id,
                               const std::vector<ActivatedPort>& ports) override {
    const std::scoped_lock lock(mutex_);
    const auto entry = relays_.find(service_id);
    if (entry == relays_.end()) return make_error("service_id={} is not attached", service_id);
    return entry->second.set_activated_ports(ports);
  }

  void detach_service(std::uint32_t service_id) override {
    std::unique_lock lock(mutex_);
    default_namespaces_.erase(service_id);
    auto entry = relays_.extract(service_id);
    if (entry) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, entry.mapped().get_channel(), nullptr);
    lock.unlock();
    if (!entry) return programs_->remove_service(service_id);
    entry.mapped().detach_service();
    lock.lock();
    entry.mapped().remove_queues({});
    close_channel(entry.mapped());
    entry = {};
    for (const auto& [inode, cached_network] : namespaces_) {
      if (const auto network = cached_network.lock()) network->remove_rules(service_id);
    }
  }

 private:
  [[nodiscard]] Result<> watch_descriptor(int descriptor, std::uint32_t source,
                                          std::uint32_t events = EPOLLIN) const {
    epoll_event event{events, {.u32 = source}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
    return make_system_error("cannot watch descriptor={}", descriptor);
  }

  void close_channel(ServiceRelay& relay) const {
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, relay.get_channel(), nullptr);
    relay.close_channel();
  }

  static int report_sample(void* context, void* service_id, std::size_t /*length*/) {
    const auto& relays = static_cast<LoadedNetworkHooks*>(context)->relays_;
    const auto entry = relays.find(*static_cast<const std::uint32_t*>(service_id));
    if (entry != relays.end()) entry->second.report_sample();
    return 0;
  }

  // A unit that creates a namespace at each start fails while the previous one has its interfaces.
  void release_abandoned_namespaces() {
    std::set<std::uint64_t> inodes;
    for (const auto& [inode, network] : namespaces_) {
      if (!network.expired()) inodes.insert(inode);
    }
    for (const auto& [service_id, inode] : default_namespaces_) inodes.erase(inode);
    const std::set<std::uint64_t> abandoned = namespace_watcher_.select_abandoned(inodes);
    if (abandoned.empty()) return;
    std::set<std::uint64_t> kept_cookies;
    for (const auto& [inode, entry] : namespaces_) {
      if (const auto network = entry.lock(); network && !abandoned.contains(inode))
        kept_cookies.insert(network->get_cookie());
    }
    for (auto& [service_id, relay] : relays_) relay.remove_queues(kept_cookies);
  }

  void serve_guards() {
    std::array<epoll_event, 64> events{};
    for (TimePoint check_time;;) {
      const int event_count =
          epoll_wait(epoll_.get(), events.data(), events.size(), kHealthCheckInterval.count());
      const std::scoped_lock lock(mutex_);
      for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
        const std::uint32_t source = event.data.u32;
        if (source == kStopSource) return;
        if (source == kNamespaceSource) release_abandoned_namespaces();
        if (source == kSampleSource) ring_buffer__consume(samples_.get());
        const auto entry = relays_.find(source);
        if (entry != relays_.end() && !entry->second.handle_requests(message_buffer_))
          close_channel(entry->second);
      }
      if (get_current_time() < check_time) continue;
      check_time = get_current_time() + kHealthCheckInterval;
      const Result<> health = programs_->check_links();
      for (auto& [service_id, relay] : relays_) relay.check_health(health);
      release_abandoned_namespaces();
    }
  }

  std::unique_ptr<KernelPrograms> programs_;
  std::shared_ptr<DescriptorStore> store_;
  std::unique_ptr<ring_buffer, decltype(&ring_buffer__free)> samples_;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  FileDescriptor stop_event_{eventfd(0, EFD_CLOEXEC)};
  std::vector<char> message_buffer_ = std::vector<char>(kMaxRelayMessageBytes);
  std::mutex mutex_;  // Guards the next four members.
  NamespaceWatcher namespace_watcher_{[this](int descriptor, std::uint32_t events) {
    std::ignore =
        watch_descriptor(descriptor, kNamespaceSource, events);  // The health check remains.
  }};
  std::map<std::uint32_t, std::uint64_t> default_namespaces_;  // Inode numbers by service ID.
  NamespaceCache namespaces_;
  std::map<std::uint32_t, ServiceRelay> relays_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<NetworkHooks>> NetworkHooks::load(const Path& pin_directory,
                                                         const Path& cgroup_root,
                                                         std::shared_ptr<DescriptorStore> store) {
  TOCSIN_ASSIGN_OR_RETURN(programs, KernelPrograms::load(pin_directory, cgroup_root));
  auto hooks = std::make_unique<LoadedNetworkHooks>(std::move(programs), std::move(store));
  TOCSIN_RETURN_IF_ERROR(hooks->start_thread());
  return hooks;
}

void NetworkHooks::unload(const Path& pin_directory) { remove_all_layouts(pin_directory); }

}  // namespace tocsin
