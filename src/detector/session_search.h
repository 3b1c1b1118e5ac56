#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "detector/candidates.h"
#include "guard/inspection/observed_session.h"
#include "worker/job_results.h"

namespace tocsin {

// Suspicious events of the live service that are analysed together.
struct EventBatch {
  static constexpr std::size_t kMaxHintCount = 16;
  static constexpr std::size_t kMaxExecSignatureCount = 64;

  std::size_t crash_count = 0;         // Includes the hits of execution filters.
  bool has_crashed = false;            // False if all of those are hits.
  std::vector<Bytes> exec_signatures;  // Those that the service is not known to make by design.
  // The base names of all programs that were run. A client may have chosen one that the service
  // also runs by design, so every session that contains one is replayed.
  std::set<Bytes> program_names;
  std::vector<Bytes> hints;  // Bytes that a responsible session is likely to contain.
  TimePoint first_exec_time;
  TimePoint last_report_time;  // A session that started later has caused none of the events.

  [[nodiscard]] std::size_t count_events() const { return crash_count + exec_signatures.size(); }
  [[nodiscard]] bool empty() const { return count_events() == 0 && program_names.empty(); }
};

// Remembers which sessions were already replayed with their current content. It holds at most 8192
// entries, and forgets the sessions with the oldest input first.
class ExaminedSessions {
 public:
  void add_session(const ObservedSession& session, bool commits_violation = false);
  [[nodiscard]] bool has_session(const ObservedSession& session) const;
  [[nodiscard]] bool has_violation(const ObservedSession& session) const;

 private:
  std::map<SessionKey, bool> entries_;  // The value is commits_violation.
};

// The search of the guard's session log for the causes of one batch of events. It splits the most
// likely sessions into small analysis jobs, so that checks can run between them. No I/O.
// It ends once every event is explained. A session that reaches a known bug may be left from an
// earlier event, so the sessions with later input are examined too. Only the size of the log bounds
// the search for a crash, so its result does not depend on the speed of the host.
class SessionSearch {
 public:
  static constexpr std::size_t kMaxCrashSessionCount = 128;
  static constexpr std::size_t kMaxExecSessionCount = 32;
  static constexpr std::size_t kMaxCandidatesPerJob = 8;
  static constexpr std::size_t kLeadingSessionCount = 4;

  SessionSearch(EventBatch events, ExaminedSessions& examined_sessions);

  // Optional, before add_log. If one of these few sessions gives an alert, the log is not needed.
  void add_suspects(std::vector<ObservedSession> sessions);
  // retained_sessions are the most likely ones of earlier copies of the log.
  void add_log(std::vector<ObservedSession> sessions, SessionList retained_sessions = {});
  [[nodiscard]] bool has_log() const { return has_log_; }

  [[nodiscard]] bool is_finished() const { return candidates_.empty(); }
  // Removes the candidates of the next job.
  [[nodiscard]] std::vector<Candidate> take_candidates();
  [[nodiscard]] SessionList list_unexamined_sessions() const;
  void apply_result(const std::vector<Candidate>& candidates, const AnalysisResult& result);

  [[nodiscard]] const EventBatch& get_events() const { return events_; }
  // Some session commits a violation, or has at least crashed a replica.
  [[nodiscard]] bool has_found_violation() const { return has_found_violation_; }
  [[nodiscard]] bool has_reproduced_crash() const { return has_reproduced_crash_; }
  // The few most likely sessions.
  [[nodiscard]] const SessionList& get_leading_sessions() const { return leading_sessions_; }
  // Sessions that contain a program name were left out, because there were too many.
  [[nodiscard]] bool has_skipped_sessions() const { return has_skipped_sessions_; }
  // At least 1 while a candidate remains.
  [[nodiscard]] std::size_t get_unexplained_count() const;

 private:
  void add_sessions(const SessionList& sessions);
  void update_candidates();
  void add_candidates(const SessionList& sessions,
                      const std::set<const ObservedSession*>& named = {});
  void add_joined_candidates();
  void add_less_likely_candidates();

  EventBatch events_;
  ExaminedSessions& examined_sessions_;
  // See AnalysisResult::unconfirmed_indices. They stay unexamined for later searches.
  std::set<SessionKey> unconfirmed_sessions_;
  std::set<SessionKey> suspect_keys_;  // They have had their candidates.
  std::deque<Candidate> candidates_;
  std::size_t unexplained_count_;
  TimePoint earliest_known_bug_time_ = TimePoint::max();  // A session's last_input_time.
  SessionList leading_sessions_;
  // For join_preceding_sessions, which is tried once no single session has explained a crash.
  SessionList logged_sessions_;
  SessionList remaining_sessions_;  // The less likely ones, for a crash that is still unexplained.
  bool has_log_ = false;
  bool has_found_violation_ = false;
  bool has_reproduced_crash_ = false;
  bool has_skipped_sessions_ = false;
};

}  // namespace tocsin
