#pragma once

#include <functional>

#include "guard/kernel/linux/pending_replies.h"
#include "guard/kernel/linux/relay_client.h"
#include "guard/kernel/linux/tls_input.h"
#include "guard/proxy/client_session.h"
#include "platform/clock.h"

namespace tocsin {

// A screened session whose input waits in the kernel, and whose replies come from the capture.
class PacketSession : public ClientSession {
 public:
  void add_reply(const CapturedRecord& record) {
    const std::optional<Bytes> plaintext = tls_ ? tls_->decrypt_reply(record.data) : std::nullopt;
    if (tls_ && !plaintext) return;
    has_server_hello_ |=
        !tls_ && tls::is_server_response(record.data) && relay_.get_tls_secrets().has_table();
    // Screening measures the service's latency up to now, and the record is read later.
    LoggedSession& session = inspector_.get_session();
    if (!session.is_answered)
      session.last_input_time += std::max(Duration(), get_current_time() - record.get_time());
    inspector_.add_output(plaintext ? *plaintext : record.data);
    pending_replies_.add_reply(plaintext ? *plaintext : record.data);
    session.is_answered = true;
  }

  [[nodiscard]] std::uint64_t get_session_id() const { return inspector_.get_session().session_id; }

 protected:
  PacketSession(ServiceContext& service, RelayClient& relay, std::size_t listener_index,
                const FlowLocation& location)
      : ClientSession(service, listener_index, get_client_endpoint(location.flow)),
        relay_(relay),
        location_(location) {
    if (get_listener().uses_tls)
      tls_.emplace(relay.get_tls_secrets(), inspector_, service.counters);
  }

  void record_packet(const QueuedPacket& packet) {
    if (packet.was_held())
      last_held_arrival_time_ = std::max(last_held_arrival_time_, packet.get_arrival_time());
  }

  // Input that has waited for the gate or a restart never skips screening. `oldest_packet` is the
  // first that awaits its verdict, or null.
  void report_released_input(const QueuedPacket* oldest_packet) {
    if (last_held_arrival_time_ == TimePoint()) return;
    const bool has_released_input =
        oldest_packet != nullptr && oldest_packet->get_arrival_time() <= last_held_arrival_time_;
    service_.screening.set_released_input(inspector_.get_session(), has_released_input);
    if (!has_released_input) last_held_arrival_time_ = {};
  }

  RelayClient& relay_;
  FlowLocation location_;
  std::optional<TlsInput> tls_;
  PendingReplies pending_replies_{get_listener().framing};
  bool has_server_hello_ = false;  // In what is still treated as plain text.

 private:
  TimePoint last_held_arrival_time_;
};

}  // namespace tocsin
