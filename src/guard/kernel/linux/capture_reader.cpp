#include "guard/kernel/linux/capture_reader.h"

#include <algorithm>
#include <ctime>
#include <list>
#include <set>

#include "guard/inspection/suspects.h"
#include "guard/kernel/linux/tls_sessions.h"
#include "network_hooks/linux/flow_key.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// The detector asks again after a crash handler has run, and when a search fails.
constexpr Duration kCopyLifetime = std::chrono::seconds(5);
constexpr Duration kExpiryCheckInterval = std::chrono::seconds(1);
// Without a query for this long after a crash, the guard ends the freeze itself, so that the rings
// are ready for the next one.
constexpr Duration kMaxQueryDelay = std::chrono::milliseconds(500);
// The same for another event, which freezes nothing, once the rings have begun to turn over.
constexpr Duration kMaxUnfrozenQueryDelay = std::chrono::milliseconds(5);
// A sample includes the reply, and the rest of a request in several packets.
constexpr Duration kSampleDelay = std::chrono::milliseconds(20);
// From a record's time until it is visible.
constexpr Duration kMaxCommitDelay = std::chrono::microseconds(200);
// Sampling uses half of the share shadow_share of one core, within these limits.
constexpr double kMinSamplingCpuShare = 0.002;
constexpr double kMaxSamplingCpuShare = 0.5;
constexpr Duration kMaxSampleInterval = std::chrono::seconds(20);

// A temporary log of captured sessions, which links them as the proxy's log does.
class CapturedLog final : private SessionInspector::Delegate {
 public:
  explicit CapturedLog(const GuardServiceSettings& settings) : context_{settings} {}

  // The result is valid until close_sessions.
  const LoggedSession& add_session(const CapturedSession& session, std::size_t listener_index) {
    // An ID that follows from the start time is the same in the next log.
    context_.next_session_id = std::max<std::uint64_t>(
        context_.next_session_id, session.start_time.time_since_epoch().count());
    SessionInspector& inspector =
        (session.is_closed ? closed_inspectors_ : open_inspectors_)
            .emplace_back(context_, static_cast<Delegate&>(*this),
                          get_client_endpoint(session.flow), session.start_time, listener_index);
    inspector.get_session().tls = session.tls;
    record_events(session.events, inspector);
    return inspector.get_session();
  }
  void close_sessions() { closed_inspectors_.clear(); }
  [[nodiscard]] const SessionLog& get_log() const { return context_.log; }

 private:
  // An inspector calls none of these for past input.
  void forward_input(ByteView /*input*/) override {}
  void report_block(const BugId& /*bug_id*/, ByteView /*frame*/, bool /*is_screened*/) override {}
  bool should_skip_screening(Admission /*admission*/, TimePoint /*time*/) override { return true; }
  void report_unscreened_frame() override {}
  void end_history() override {}

  InspectionContext context_;
  std::list<SessionInspector> open_inspectors_;
  std::list<SessionInspector> closed_inspectors_;
};

bool is_input_record(const CaptureRecord& header) {
  return header.kind == kInputRecord || header.kind == kDatagramRecord;
}

// Returns the records of the suspects' flows, and of the flows of their addresses that precede
// them.
std::vector<CapturedRecord> select_suspect_records(std::span<const CapturedRecord> records,
                                                   std::span<const Bytes> hints) {
  constexpr std::size_t kMaxPrecedingFlowCount = 4;
  std::vector<FlowKey> flows;  // The one with the latest input is first.
  std::vector<SuspectTraits> traits;
  std::set<FlowKey> answered_flows;
  std::set<FlowKey> listed_flows;
  // NOLINTNEXTLINE(modernize-loop-convert): clang-tidy 14 cannot compile std::views::reverse.
  for (auto record = records.rbegin(); record != records.rend(); ++record) {
    const CaptureRecord& header = record->header;
    if (header.kind == kReplyRecord || header.kind == kDatagramReplyRecord)
      answered_flows.insert(header.flow);
    if (!is_input_record(header) || !listed_flows.insert(header.flow).second) continue;
    flows.push_back(header.flow);
    traits.push_back({record->data, record->get_time(), !answered_flows.contains(header.flow)});
  }
  std::set<FlowKey> selected_flows;
  for (const std::size_t suspect_index : select_suspects(traits, hints)) {
    const MappedAddress address = get_client_address(flows[suspect_index]);
    for (std::size_t index = suspect_index, count = 0;
         index < flows.size() && count <= kMaxPrecedingFlowCount; ++index) {
      if (get_client_address(flows[index]) != address) continue;
      selected_flows.insert(flows[index]);
      ++count;
    }
  }
  std::vector<CapturedRecord> selected;
  std::ranges::copy_if(records, std::back_inserter(selected), [&](const CapturedRecord& record) {
    return selected_flows.contains(record.header.flow);
  });
  return selected;
}

}  // namespace

CaptureReader::CaptureReader(ServiceContext& service, const PortTable& ports, CaptureRings rings,
                             TlsSecrets& tls_secrets)
    : service_(service),
      ports_(ports),
      rings_(std::move(rings)),
      tls_secrets_(tls_secrets),
      event_timer_(service.resources.loop, [this] { handle_missing_query(); }),
      expiry_timer_(service.resources.loop, [this] { discard_expired_copies(); }),
      sample_timer_(service.resources.loop, [this] { send_samples(); }),
      sampled_time_(get_current_time()) {
  store_shared(rings_.get_control().policy.awaits_sample, 1);
  if (is_frozen_by_crash()) await_query();
}

bool CaptureReader::is_frozen_by_crash() const {
  const ServiceControl& control = rings_.get_control();
  return load_shared(control.counters.frozen_crash_time_ns) > control.policy.resume_time_ns;
}

bool CaptureReader::is_crash_query_late() const {
  return load_shared(rings_.get_control().counters.frozen_crash_time_ns) <=
         to_kernel_time(get_current_time() - kMaxQueryDelay);
}

std::vector<CapturedRecord> CaptureReader::copy_records(const RecordPredicate& is_selected) const {
  std::vector<CapturedRecord> records;
  const RingCursors end = rings_.get_cursors();
  rings_.copy_records(rings_.get_oldest_cursors(end), end, is_selected, records);
  sort_records(records);
  return records;
}

bool CaptureReader::extract_plain_text(CapturedSession& session, std::size_t listener_index) {
  const bool is_tls_port = ports_.uses_tls(listener_index);
  if (session.protocol == Protocol::Tcp)
    decrypt_session(session, is_tls_port, tls_secrets_, service_.counters);
  return !is_tls_port || !session.events.empty();
}

const std::vector<CapturedRecord>& CaptureReader::retain_records() {
  ServiceControl& control = rings_.get_control();
  const TimePoint current_time = get_current_time();
  // The kernel notices a fault only with the next packet, so any copy may precede one.
  RetainedCopy copy{current_time + kCopyLifetime,
                    copy_records([](const CaptureRecord&) { return true; })};
  const bool is_frozen =
      load_shared(control.counters.freeze_time_ns) > control.policy.resume_time_ns;
  if (is_frozen_by_crash() && is_crash_query_late())
    retain_event_records(copy.records,
                         TimePoint(Duration(load_shared(control.counters.freeze_time_ns))));
  event_timer_.cancel();
  store_shared(control.policy.resume_time_ns, current_time.time_since_epoch().count());
  expiry_timer_.start_if_idle(kCopyLifetime);
  if (!is_frozen) return (other_copy_ = std::move(copy)).records;
  other_copy_ = std::exchange(frozen_copy_, std::move(copy));
  return frozen_copy_.records;
}

void CaptureReader::await_query() {
  const ServiceControl& control = rings_.get_control();
  if (is_frozen_by_crash()) {
    event_timer_.start_if_idle(kMaxQueryDelay);
  } else if (load_shared(control.event_time_ns) > control.policy.resume_time_ns) {
    event_timer_.start_if_idle(std::max(
        kMaxUnfrozenQueryDelay, event_sessions_.get_next_event_time() - get_current_time()));
  }
}

void CaptureReader::handle_missing_query() {
  const ServiceControl& control = rings_.get_control();
  const TimePoint event_time{Duration(load_shared(control.event_time_ns))};
  if (!is_frozen_by_crash()) {
    retain_event_records(retain_records(), event_time);
  } else if (is_crash_query_late()) {
    retain_records();
  } else {
    await_query();
  }
}

void CaptureReader::retain_event_records(std::span<const CapturedRecord> records,
                                         TimePoint event_time) {
  const auto end = std::ranges::upper_bound(records, event_time, {}, &CapturedRecord::get_time);
  event_sessions_.add_event(
      [this, event_time, copy = std::vector(records.begin(), end)] {
        return query_records(
            copy, [&](const SessionLog& log) { return log.get_recent_sessions(event_time); });
      },
      get_current_time());
}

std::vector<ObservedSession> CaptureReader::get_recent_sessions() {
  std::vector<CapturedRecord> records = frozen_copy_.records;
  merge_records(other_copy_.records, records);
  merge_records(retain_records(), records);
  std::vector<ObservedSession> sessions = query_records(
      records, [](const SessionLog& log) { return log.get_recent_sessions(get_current_time()); });
  event_sessions_.record_query(get_current_time());
  event_sessions_.prepend_sessions(sessions);
  return sessions;
}

std::vector<ObservedSession> CaptureReader::get_suspect_sessions(std::span<const Bytes> hints) {
  return query_records(select_suspect_records(retain_records(), hints), [&](const SessionLog& log) {
    return log.get_suspect_sessions(hints, get_current_time());
  });
}

std::vector<ObservedSession> CaptureReader::query_records(std::span<const CapturedRecord> records,
                                                          const LogQuery& query) {
  CapturedLog log(service_.settings);
  for (CapturedSession& session : assemble_sessions(records)) {
    // A port that the replica lacks may have the same code behind it.
    auto listener_index = ports_.find_listener(session.protocol, session.flow.service_port);
    if (!listener_index && session.protocol == service_.settings.protocol) listener_index = 0;
    if (!listener_index || !extract_plain_text(session, *listener_index)) continue;
    const LoggedSession& logged = log.add_session(session, *listener_index);
    if (logged.has_capture_gap) ++service_.counters.capture_gap_count;
  }
  log.close_sessions();
  return query(log.get_log());
}

void CaptureReader::discard_expired_copies() {
  const TimePoint current_time = get_current_time();
  for (RetainedCopy* copy : {&frozen_copy_, &other_copy_}) {
    if (copy->expiry_time <= current_time) *copy = {};
  }
  event_sessions_.remove_expired_events(current_time);
  if (!frozen_copy_.records.empty() || !other_copy_.records.empty() ||
      event_sessions_.has_queried_event())
    expiry_timer_.start(kExpiryCheckInterval);
}

void CaptureReader::handle_sample_notification() {
  await_query();
  sample_timer_.start_if_idle(std::max(kSampleDelay, next_sample_time_ - get_current_time()));
}

void CaptureReader::send_samples() {
  store_shared(rings_.get_control().policy.awaits_sample, 1);
  const TimePoint start_time = get_current_time();
  const std::clock_t start_cpu_time = std::clock();
  const TimePoint previous_time = std::exchange(sampled_time_, start_time);
  std::set<FlowKey> flows;
  std::set<MappedAddress> clients;  // Their other sessions may be the sources of a sample.
  std::ignore = copy_records([&](const CaptureRecord& header) {
    if ((header.flags & kSampledRecord) != 0 && is_input_record(header) &&
        TimePoint(Duration(header.time_ns)) + kMaxCommitDelay > previous_time) {
      flows.insert(header.flow);
      clients.insert(get_client_address(header.flow));
    }
    return false;
  });
  if (flows.empty()) return;
  std::vector<CapturedRecord> records = copy_records([&](const CaptureRecord& header) {
    return clients.contains(get_client_address(header.flow));
  });

  CapturedLog log(service_.settings);
  std::vector<const LoggedSession*> samples;
  for (CapturedSession& session : assemble_sessions(records)) {
    const auto listener_index = ports_.find_listener(session.protocol, session.flow.service_port);
    if (!listener_index || !extract_plain_text(session, *listener_index)) continue;
    const LoggedSession& logged = log.add_session(session, *listener_index);
    if (session.is_sampled && flows.contains(session.flow)) samples.push_back(&logged);
  }
  for (const LoggedSession* session : samples) service_.send_shadow_sample(log.get_log(), *session);

  const double cpu_share =
      std::clamp(service_.settings.shadow_share / 2, kMinSamplingCpuShare, kMaxSamplingCpuShare);
  const std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>> cpu_time(std::clock() -
                                                                                    start_cpu_time);
  const auto interval = duration_cast<Duration>(cpu_time / cpu_share);
  next_sample_time_ = start_time + std::min(interval, kMaxSampleInterval);
}

}  // namespace tocsin
