#pragma once

#include "guard/inspection/event_sessions.h"
#include "guard/kernel/linux/port_table.h"
#include "guard/kernel/linux/session_assembly.h"
#include "guard/kernel/linux/tls_secrets.h"
#include "guard/service_context.h"

namespace tocsin {

// Rebuilds sessions from the rings when the detector asks, or when sampled input has arrived.
// Otherwise it runs and holds memory only if the detector is late for an event.
class CaptureReader {
 public:
  CaptureReader(ServiceContext& service, const PortTable& ports, CaptureRings rings,
                TlsSecrets& tls_secrets);

  // Also ends a freeze. The records then remain in this object for a few seconds.
  [[nodiscard]] std::vector<ObservedSession> get_recent_sessions();
  // The same for those of select_suspects. A session's sources are sought only among the latest few
  // of its address.
  [[nodiscard]] std::vector<ObservedSession> get_suspect_sessions(std::span<const Bytes> hints);
  // The kernel also notifies the guard of such an event in this way.
  void handle_sample_notification();

 private:
  struct RetainedCopy {
    TimePoint expiry_time;
    std::vector<CapturedRecord> records;
  };

  [[nodiscard]] std::vector<CapturedRecord> copy_records(const RecordPredicate& is_selected) const;
  // Ends a freeze, and returns the retained copy of the rings.
  const std::vector<CapturedRecord>& retain_records();
  [[nodiscard]] bool is_frozen_by_crash() const;
  [[nodiscard]] bool is_crash_query_late() const;
  // Starts event_timer_ if a crash or another event has had no query.
  void await_query();
  void retain_event_records(std::span<const CapturedRecord> records, TimePoint event_time);
  void handle_missing_query();
  using LogQuery = std::function<std::vector<ObservedSession>(const SessionLog&)>;
  [[nodiscard]] std::vector<ObservedSession> query_records(std::span<const CapturedRecord> records,
                                                           const LogQuery& query);
  // Decrypts the session if necessary. Returns false if it has nothing to replay.
  [[nodiscard]] bool extract_plain_text(CapturedSession& session, std::size_t listener_index);
  void discard_expired_copies();
  void send_samples();

  ServiceContext& service_;
  const PortTable& ports_;
  CaptureRings rings_;
  TlsSecrets& tls_secrets_;
  RetainedCopy frozen_copy_;  // The latest that has ended a freeze.
  RetainedCopy other_copy_;
  EventSessions event_sessions_;
  EventLoop::Timer event_timer_;
  EventLoop::Timer expiry_timer_;
  EventLoop::Timer sample_timer_;
  TimePoint sampled_time_;      // Input up to then has been considered for samples.
  TimePoint next_sample_time_;  // By the CPU budget.
};

}  // namespace tocsin
