#include "guard/kernel/kernel_path.h"

#include "guard/kernel/linux/capture_inspector.h"
#include "guard/kernel/linux/capture_reader.h"
#include "guard/kernel/linux/packet_holder.h"
#include "guard/kernel/linux/packet_screener.h"
#include "guard/kernel/linux/service_policy.h"

namespace tocsin {
namespace {

bool is_bare_syn(const PacketHeader& header) {
  return (header.tcp_flags & kTcpSyn) != 0 && header.payload_length == 0;
}

// What exists once the loader has supplied the service's memory.
class Attachment {
 public:
  Attachment(ServiceContext& service, const PortTable& ports, RelayClient& relay,
             const CaptureRings& rings)
      : service_(service),
        ports_(ports),
        relay_(relay),
        rings_(rings),
        reader_(service, ports, rings),
        holder_(service, relay, rings.get_control(), [this](const PacketHeader& header) {
          return admit_packet(header) == Admission::Hold;
        }) {}

  CaptureReader& get_reader() { return reader_; }
  PacketHolder& get_holder() { return holder_; }
  void end_sessions() {
    screener_.reset();
    inspector_.reset();
  }

  void publish_state() {
    write_service_policy(service_, ports_, rings_.get_control().policy);
    holder_.release_input();
    const GateState gate =
        service_.gate.get_state(service_.settings.gate_policy, get_current_time());
    const bool is_observed = service_.settings.mode == GuardMode::Observe;
    if (!is_observed) relay_.ping_loader();
    if (is_observed || (service_.filters.empty() && gate != GateState::Screening))
      screener_.reset();
    if (!is_observed || service_.filters.empty()) return inspector_.reset();
    if (!inspector_) inspector_.emplace(service_, relay_, ports_, rings_);
  }

  void handle_packet(QueuedPacket packet, std::optional<ByteView> payload) {
    const PacketHeader& header = packet.get_header();
    if ((header.tcp_flags & kTcpReset) != 0) return handle_reset(std::move(packet));
    const Admission admission = admit_packet(header);
    if (admission == Admission::Hold) return holder_.hold_input(std::move(packet));
    if (is_bare_syn(header)) return holder_.hold_connection(std::move(packet));
    if (admission == Admission::Serve) return packet.accept();
    // After TCP Fast Open has failed, the client sends its data again behind the handshake.
    if (!payload || (header.tcp_flags & kTcpSyn) != 0) return;
    // TCP removes an urgent byte from the stream, which no replay does. So it is unscreened input.
    if ((header.tcp_flags & kTcpUrgent) != 0) {
      if (!service_.screening.get_policy().is_covered) return;
      ++service_.counters.unscreened_frame_count;
    }
    if (!screener_) screener_.emplace(service_, relay_, rings_);
    const std::size_t listener_index = find_screened_listener(header).value();
    screener_->add_packet(std::move(packet), *payload, listener_index);
  }

  void handle_socket_state(const RelayReply& reply) {
    if (screener_) screener_->handle_socket_state(reply);
  }

  void fill_status(GuardServiceStatus& status) const {
    const ServiceCounters& kernel = rings_.get_control().counters;
    GuardCounters& counters = status.counters;
    counters.session_count = load_shared(kernel.connection_count);
    counters.frame_count = load_shared(kernel.input_packet_count);
    counters.input_bytes = load_shared(kernel.input_bytes);
    counters.output_bytes = load_shared(kernel.output_bytes);
    counters.would_hold_count = load_shared(kernel.would_hold_count);
    counters.denied_count = load_shared(kernel.denied_count);
    counters.backstop_drop_count = load_shared(kernel.backstop_drop_count);
    counters.capture_gap_count += load_shared(kernel.uncaptured_packet_count);
    status.waiting_session_count += holder_.count_flows();
    status.session_log_bytes += rings_.get_size();
  }

 private:
  // It waits only behind the input of its own connection.
  void handle_reset(QueuedPacket packet) {
    if (holder_.has_segment(packet.get_header().flow)) return holder_.hold_input(std::move(packet));
    screener_ ? screener_->add_reset(std::move(packet)) : packet.accept();
  }

  [[nodiscard]] std::optional<std::size_t> find_screened_listener(
      const PacketHeader& header) const {
    const auto index =
        ports_.find_listener(header.protocol == kIpProtocolUdp ? Protocol::Udp : Protocol::Tcp,
                             header.flow.service_port);
    return index && ports_.has_plain_text(*index) ? index : std::nullopt;
  }

  // As the kernel's function of that name. In addition, a service with filters gets no input until
  // the agent has reported that it runs with them.
  [[nodiscard]] Admission admit_packet(const PacketHeader& header) const {
    if (service_.settings.mode == GuardMode::Observe) return Admission::Serve;
    const Admission admission = service_.gate.admit_client(
        service_.settings, get_client_endpoint(header.flow).address(), get_current_time());
    if (admission == Admission::Hold) return admission;
    if (!find_screened_listener(header))
      return admission == Admission::Screen ? Admission::Hold : Admission::Serve;
    if (is_bare_syn(header) || (admission == Admission::Serve && service_.filters.empty()))
      return Admission::Serve;
    return service_.has_backend() ? Admission::Screen : Admission::Hold;
  }

  ServiceContext& service_;
  const PortTable& ports_;
  RelayClient& relay_;
  CaptureRings rings_;
  CaptureReader reader_;
  PacketHolder holder_;
  std::optional<PacketScreener> screener_;
  std::optional<CaptureInspector> inspector_;
};

class LinuxKernelPath final : public KernelPath {
 public:
  explicit LinuxKernelPath(ServiceContext& service) : service_(service) {}

  void apply_settings(const GuardServiceSettings& settings) override {
    service_.settings = configured_settings_ = settings;
    update_ports();
  }

  // The packets of the previous channel stay in the kernel, and the loader has them queued again.
  Result<> open_channel(FileDescriptor channel) override {
    attachment_.reset();
    relay_.emplace(service_, make_handlers());
    return relay_->open(std::move(channel));
  }

  void handle_service_start(const std::vector<ListenerSettings>& ports) override {
    if (!ports.empty()) reported_ports_ = ports;
    update_ports();
    if (relay_) relay_->scan_sockets();
    if (attachment_) attachment_->get_holder().handle_service_start();
  }

  void publish_state() override {
    if (attachment_) attachment_->publish_state();
  }

  std::vector<ObservedSession> get_recent_sessions() override {
    if (!attachment_) return {};
    return attachment_->get_reader().get_recent_sessions();
  }

  void fill_status(GuardServiceStatus& status) const override {
    status.listen_error = relay_ ? relay_->get_error() : "the loader has not attached the service";
    if (attachment_) attachment_->fill_status(status);
  }

 private:
  RelayClient::Handlers make_handlers() {
    return {[this](const CaptureRings& rings) {
              attachment_.emplace(service_, ports_, *relay_, rings).publish_state();
            },
            [this](QueuedPacket packet, std::optional<ByteView> payload) {
              attachment_->handle_packet(std::move(packet), payload);
            },
            [this](const RelayReply& reply) { attachment_->handle_socket_state(reply); },
            [this] { attachment_->get_reader().handle_sample_notification(); }};
  }

  void update_ports() {
    PortTable ports(configured_settings_, reported_ports_);
    // A session keeps its listener index, so those must stay valid.
    const auto& previous = ports_.get_ports();
    const bool keeps_indices =
        std::ranges::mismatch(previous, ports.get_ports()).in1 == previous.end();
    if (attachment_ && !keeps_indices) attachment_->end_sessions();
    ports_ = std::move(ports);
    ports_.replace_listeners(service_.settings);
  }

  ServiceContext& service_;
  GuardServiceSettings configured_settings_;
  std::vector<ListenerSettings> reported_ports_;
  PortTable ports_;
  std::optional<RelayClient> relay_;
  std::optional<Attachment> attachment_;
};

}  // namespace

const bool kHasKernelPath = true;

std::unique_ptr<KernelPath> make_kernel_path(ServiceContext& service) {
  return std::make_unique<LinuxKernelPath>(service);
}

}  // namespace tocsin
