#include "guard/kernel/kernel_path.h"

#include "guard/kernel/linux/capture_inspector.h"
#include "guard/kernel/linux/capture_reader.h"
#include "guard/kernel/linux/packet_holder.h"
#include "guard/kernel/linux/packet_screener.h"
#include "guard/kernel/linux/service_policy.h"
#include "guard/screening/admission_queue.h"

namespace tocsin {
namespace {

// TCP measures time in these.
constexpr Duration kMaxClockTick = std::chrono::milliseconds(10);

bool is_bare_syn(const PacketHeader& header) {
  return (header.tcp_flags & kTcpSyn) != 0 && header.payload_length == 0;
}

class QueuedConnection final : public AdmissionQueue::Connection {
 public:
  QueuedConnection(QueuedPacket packet, std::function<void(QueuedPacket)> on_start)
      : packet_(std::move(packet)), on_start_(std::move(on_start)) {}
  void start_connection(std::uint64_t /*admission_id*/) override { on_start_(std::move(packet_)); }

 private:
  QueuedPacket packet_;
  std::function<void(QueuedPacket)> on_start_;
};

// What exists once the loader has supplied the service's memory.
class Attachment {
 public:
  Attachment(ServiceContext& service, const PortTable& ports, RelayClient& relay,
             const CaptureRings& rings)
      : service_(service),
        ports_(ports),
        relay_(relay),
        rings_(rings),
        bypass_(rings.get_control().bypass),
        reader_(service, ports, rings, relay.get_tls_secrets()),
        holder_(
            service, relay, rings.get_control(),
            [this](const QueuedPacket& packet) { return admit_packet(packet); },
            std::bind_front(&Attachment::pass_input, this)) {}

  CaptureReader& get_reader() { return reader_; }
  PacketHolder& get_holder() { return holder_; }
  BypassWriter& get_bypass() { return bypass_; }
  [[nodiscard]] std::uint64_t get_input_count() const {
    return load_shared(rings_.get_control().counters.input_packet_count);
  }
  void bypass_session(std::uint64_t session_id) {
    if (screener_) screener_->bypass_session(session_id);
  }
  void queue_connections_until(TimePoint deadline) {
    store_shared(rings_.get_control().policy.connection_deadline_ns, to_kernel_time(deadline));
  }
  void revoke_bypasses() {
    bypass_.remove_all_flows();
    if (screener_) screener_->cancel_bypass_requests();
  }
  [[nodiscard]] std::size_t get_stream_bytes() const {
    return screener_ ? screener_->get_stream_bytes() : 0;
  }
  void enforce_memory_limit() {
    if (screener_) screener_->enforce_limits();
  }
  void end_sessions() {
    screener_.reset();
    inspector_.reset();
  }

  void publish_state() {
    bypass_.set_enabled(service_.has_backend());
    if (service_.backend) stop_time_.reset();
    if (!service_.backend && !stop_time_) stop_time_ = get_current_time();
    holder_.prepare_release();
    // Without a loader a closed gate drops input, so a starting agent leaves the previous one's
    // lease.
    if (relay_.has_channel() || service_.gate.has_filters ||
        service_.settings.mode == GuardMode::Observe)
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

  void handle_packet(QueuedPacket packet) {
    // A reset waits only behind the input of its own connection.
    if (packet.is_reset() && !holder_.has_segment(packet.get_header().flow))
      return pass_input(std::move(packet));
    if (admit_packet(packet) == Admission::Hold) return holder_.hold_input(std::move(packet));
    if (packet.is_connection_request()) return handle_connection(std::move(packet));
    holder_.release_earlier_input(packet);
    pass_input(std::move(packet));
  }

  void handle_discarded_datagram(QueuedPacket packet) {
    packet.has_approval() ? holder_.get_delivery_queue().add_packet(std::move(packet))
                          : holder_.return_input(std::move(packet));
  }

  // As the kernel's function of that name. In addition, a service with filters gets no input until
  // the agent has reported that it runs with them.
  [[nodiscard]] Admission admit_packet(const PacketHeader& header, bool has_reader) const {
    if (service_.settings.mode == GuardMode::Observe) return Admission::Serve;
    const Admission admission = service_.gate.admit_client(
        service_.settings, get_client_endpoint(header.flow).address(), get_current_time());
    if (admission == Admission::Hold || (!is_bare_syn(header) && awaits_start_check(header)))
      return Admission::Hold;
    if (!find_screened_listener(header))
      return admission == Admission::Screen ? Admission::Hold : Admission::Serve;
    if (is_bare_syn(header) || (admission == Admission::Serve && service_.filters.empty()))
      return Admission::Serve;
    return has_reader ? Admission::Screen : Admission::Hold;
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
    counters.unscreened_frame_count += load_shared(kernel.bypassed_packet_count);
    counters.lost_input_count = load_shared(kernel.lost_input_count);
    counters.denied_count = load_shared(kernel.denied_count);
    counters.backstop_drop_count = load_shared(kernel.backstop_drop_count);
    counters.capture_gap_count += load_shared(kernel.uncaptured_packet_count);
    status.waiting_session_count += holder_.count_flows();
    status.session_log_bytes += rings_.get_size();
  }

 private:
  [[nodiscard]] Admission admit_packet(const QueuedPacket& packet) const {
    // As the kernel's must_await_start_check.
    if (packet.is_connection_request() && service_.settings.mode == GuardMode::Enforce &&
        awaits_start_check(packet.get_header()) &&
        relay_.query_receiver(Protocol::Tcp, packet.get_location()))
      return Admission::Hold;
    return admit_packet(packet.get_header(), service_.has_backend() || is_drained(packet));
  }

  // As the kernel's has_unchecked_start.
  [[nodiscard]] bool awaits_start_check(const PacketHeader& header) const {
    return load_shared(rings_.get_control().counters.start_time_ns) >
               to_kernel_time(service_.gate.checked_start_time) &&
           !contains_address(service_.settings.exempt_networks,
                             get_client_endpoint(header.flow).address());
  }

  // Whether the packet is for a connection that a draining service accepted before its stop.
  [[nodiscard]] bool is_drained(const QueuedPacket& packet) const {
    if (packet.get_protocol() != Protocol::Tcp || !stop_time_ || !is_service_draining(service_))
      return false;
    const std::optional<SocketStatus> socket = relay_.query_socket(packet.get_location());
    return socket && socket->kind == SocketStatus::Kind::Connection && socket->has_descriptor &&
           (socket->received_bytes > 0 ||
            get_current_time() - socket->input_idle_duration < *stop_time_ + kMaxClockTick);
  }

  // For input that the gate does not hold.
  void pass_input(QueuedPacket packet) {
    if (packet.is_reset())
      return screener_ ? screener_->add_reset(std::move(packet)) : packet.accept();
    const bool is_datagram = packet.get_protocol() == Protocol::Udp;
    if (admit_packet(packet.get_header(), /*has_reader=*/true) != Admission::Serve) {
      if (packet.was_held() || !has_missed_bypass(packet)) return screen_packet(std::move(packet));
      if (!is_datagram) return packet.repeat();
      ++service_.counters.unscreened_frame_count;
    }
    if (!is_datagram && !packet.is_connection_request()) return packet.accept();
    holder_.get_delivery_queue().add_packet(std::move(packet));
  }

  void screen_packet(QueuedPacket packet) {
    const PacketHeader& header = packet.get_header();
    // After TCP Fast Open has failed, the client sends its data again behind the handshake.
    if (!packet.get_payload() || (header.tcp_flags & kTcpSyn) != 0) return;
    const std::optional<std::size_t> listener_index = find_screened_listener(header);
    // The lease has just expired.
    if (!listener_index) return holder_.hold_input(std::move(packet));
    if (!screener_) screener_.emplace(service_, relay_, holder_, rings_, bypass_);
    screener_->add_packet(std::move(packet), *listener_index);
  }

  // Whether the kernel, which has queued the packet, would now let it bypass the guard.
  [[nodiscard]] bool has_missed_bypass(const QueuedPacket& packet) const {
    const PacketHeader& header = packet.get_header();
    const TimePoint current_time = get_current_time();
    return bypass_.may_bypass(header, current_time) &&
           !(screener_ && screener_->has_session(packet)) &&
           service_.gate.admit_client(service_.settings, get_client_endpoint(header.flow).address(),
                                      current_time) == Admission::Serve;
  }

  void handle_connection(QueuedPacket packet) {
    const asio::ip::address client = get_client_endpoint(packet.get_header().flow).address();
    if (!service_.screening.must_limit_connections(client, get_current_time()))
      return holder_.add_connection(std::move(packet));
    const auto start_connection = [this](QueuedPacket request) {
      holder_.add_connection(std::move(request));
    };
    admission_queue_.add_connection(
        client, std::make_unique<QueuedConnection>(std::move(packet), start_connection));
  }

  [[nodiscard]] std::optional<std::size_t> find_screened_listener(
      const PacketHeader& header) const {
    const auto index =
        ports_.find_listener(header.protocol == kIpProtocolUdp ? Protocol::Udp : Protocol::Tcp,
                             header.flow.service_port);
    return index && ports_.has_plain_text(*index) ? index : std::nullopt;
  }

  ServiceContext& service_;
  const PortTable& ports_;
  RelayClient& relay_;
  CaptureRings rings_;
  BypassWriter bypass_;
  CaptureReader reader_;
  PacketHolder holder_;
  AdmissionQueue admission_queue_{service_};
  std::optional<TimePoint> stop_time_;  // Since when the service has no back end.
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

  Result<> open_channel(FileDescriptor channel) override {
    relay_.close_channel();
    attachment_.reset();
    return relay_.open_channel(std::move(channel));
  }

  void handle_service_start(const std::vector<ListenerSettings>& ports) override {
    if (!ports.empty()) reported_ports_ = ports;
    update_ports();
    relay_.scan_sockets();
    if (attachment_) attachment_->get_holder().handle_service_start();
  }

  void publish_state() override {
    if (attachment_) attachment_->publish_state();
  }

  void bypass_session(std::uint64_t session_id) override {
    if (attachment_) attachment_->bypass_session(session_id);
  }

  void bypass_all_until(TimePoint deadline) override {
    if (attachment_) attachment_->get_bypass().set_deadline(deadline);
  }

  void bypass_known_until(TimePoint deadline) override {
    if (attachment_) attachment_->get_bypass().set_known_deadline(deadline);
  }

  void revoke_bypasses() override {
    if (attachment_) attachment_->revoke_bypasses();
  }

  void set_attackers(std::span<const asio::ip::address> addresses) override {
    attackers_.assign(addresses.begin(), addresses.end());
    if (attachment_) attachment_->get_bypass().set_attackers(addresses);
  }

  void set_known_addresses(std::span<const asio::ip::address> addresses) override {
    known_addresses_.assign(addresses.begin(), addresses.end());
    if (attachment_) attachment_->get_bypass().set_known_clients(addresses);
  }

  void queue_connections_until(TimePoint deadline) override {
    if (attachment_) attachment_->queue_connections_until(deadline);
  }

  std::uint64_t get_input_count() const override {
    return attachment_ ? attachment_->get_input_count() : 0;
  }

  std::vector<ObservedSession> get_recent_sessions() override {
    if (!attachment_) return {};
    return attachment_->get_reader().get_recent_sessions();
  }

  std::vector<ObservedSession> get_suspect_sessions(const std::vector<Bytes>& hints) override {
    if (!attachment_) return {};
    return attachment_->get_reader().get_suspect_sessions(hints);
  }

  std::size_t count_used_bytes() const override {
    return relay_.get_queued_bytes() + (attachment_ ? attachment_->get_stream_bytes() : 0);
  }

  void enforce_memory_limit() override {
    if (attachment_) attachment_->enforce_memory_limit();
  }

  void fill_status(GuardServiceStatus& status) const override {
    status.listen_error = relay_.get_error();
    relay_.get_loss_warnings().append_warnings(service_.settings.name, status.screening_warnings);
    if (attachment_) attachment_->fill_status(status);
  }

 private:
  RelayClient::Handlers make_handlers() {
    return {
        [this](const CaptureRings& rings) {
          attachment_.emplace(service_, ports_, relay_, rings);
          attachment_->get_bypass().set_attackers(attackers_);
          attachment_->get_bypass().set_known_clients(known_addresses_);
          attachment_->publish_state();
        },
        [this](QueuedPacket packet) { attachment_->handle_packet(std::move(packet)); },
        [this](QueuedPacket packet) { attachment_->handle_discarded_datagram(std::move(packet)); },
        [this](const RelayReply& reply) { attachment_->handle_socket_state(reply); },
        [this] { attachment_->get_reader().handle_sample_notification(); },
        [this] {
          update_ports();
          publish_state();
        },
        [this](const PacketHeader& header) {
          return attachment_->admit_packet(header, service_.has_backend()) == Admission::Hold;
        }};
  }

  void update_ports() {
    PortTable ports(configured_settings_, reported_ports_, relay_.get_tls_secrets().has_table());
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
  // For the next attachment.
  std::vector<asio::ip::address> attackers_;
  std::vector<asio::ip::address> known_addresses_;
  RelayClient relay_{service_, make_handlers()};
  std::optional<Attachment> attachment_;
};

}  // namespace

const bool kHasKernelPath = true;

std::unique_ptr<KernelPath> make_kernel_path(ServiceContext& service) {
  return std::make_unique<LinuxKernelPath>(service);
}

}  // namespace tocsin
