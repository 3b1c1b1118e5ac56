#pragma once

#include <array>
#include <cstddef>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "guard/inspection/observed_session.h"
#include "guard/inspection/reply_record.h"
#include "guard/inspection/session_record.h"
#include "platform/inet_socket.h"

namespace tocsin {

// Why the log holds a session.
enum class Retention : std::uint8_t {
  Open,
  RecentlyClosed,
  IssuedToken,    // One of its replies seems to hold a token.
  RepeatedToken,  // And another session has repeated that token.
  Referenced,     // An open session has repeated it, and its input may be waiting for screening.
};

struct LoggedSession {
  std::uint64_t session_id = 0;
  SocketAddress client;
  TimePoint start_time;
  TimePoint last_input_time;  // Of a forwarded frame or end of stream.
  bool is_answered = false;   // The service has sent data since the last frame.
  SessionRecord record;
  // Every frame of an open session that has outgrown `record`, while the log has room for them. It
  // is slow to replay, and serves only to prove or refute a failure of the head and tail.
  std::optional<SessionRecord> archive;
  // For a session on a UDP reply port: the latest datagrams before the service's first reply there.
  std::shared_ptr<const ObservedSession> opening_flow;
  std::size_t accounted_bytes = 0;
  ReplyRecord replies;
  std::vector<std::uint64_t> token_keys;
  // The replies after this many bytes of input are not in token_keys yet.
  std::optional<std::uint64_t> unindexed_input_offset;
  std::vector<std::uint64_t> source_ids;  // Each has this session in its reference_count.
  std::uint32_t reference_count = 0;
  std::uint8_t listener_index = 0;
  std::uint8_t socket_index = 0;  // See MessageRoute.
  TlsParameters tls;
  Retention retention = Retention::Open;
  bool is_token_repeated = false;
  // As in ScreeningInput, of the last frame.
  bool may_end_inside_request = false;
  bool ends_request = false;
  bool has_unterminated_line = false;
  bool has_erased_history = false;  // The stream began before the record's first frame.
  bool has_capture_gap = false;     // The kernel's capture had lost some of the input.
  bool has_rejected_input = false;  // A frame was blocked or shed.
  // Set while an open session's record exceeds kReducedSessionBytes.
  std::optional<std::list<LoggedSession*>::iterator> large_session_position;
  std::size_t excess_bytes = 0;  // By how much.
  // Set for an open session, from its latest frame until it is minimized.
  std::optional<std::list<LoggedSession*>::iterator> reducible_position;
  // The last shared replica that ran the session, and so has its tokens. Only screening uses it.
  mutable std::uint64_t replica_number = 0;
  // Its input ends a replica, so screening does not replay it as a source.
  mutable bool is_unreplayable = false;

  // Whether the record holds every byte that the service has received from the client.
  [[nodiscard]] bool has_whole_stream() const {
    return !record.is_truncated() && !has_erased_history && !has_capture_gap;
  }
};

// uses_archive requires session.archive.
[[nodiscard]] ObservedSession to_observed_session(const LoggedSession& session,
                                                  bool uses_archive = false);

// Returns a value for LoggedSession::opening_flow.
[[nodiscard]] std::shared_ptr<const ObservedSession> copy_opening_flow(const LoggedSession& flow);

// The open and the recently closed sessions of one service. No I/O.
// Bounds: closed sessions use at most kMaxClosedBytes; those with the oldest input go first. Each
// open session has kReducedSessionBytes, and they share kOpenBudgetBytes for the excess. Beyond
// that the sessions with the oldest input lose their excess, so idle ones never cut a new one.
// If all open sessions still exceed kMaxOpenBytes, those with the oldest input keep only
// kMinSessionBytes of input, and as much of replies. Archives share kArchiveBudgetBytes.
// set_memory_limit lowers those three budgets in proportion.
// A login must outlast the sessions that use it, so older sessions that issued a token get another
// kMaxTokenBytes, and so do those whose token was repeated most recently.
// Only the first replies of a session are indexed for tokens at once. The others wait until it
// closes, or until the sources of a session from the same address are sought.
class SessionLog {
 public:
  using Handle = std::list<LoggedSession>::iterator;

  static constexpr std::size_t kMaxClosedBytes = std::size_t{4} << 20;
  static constexpr std::size_t kMaxClosedSessionCount = 2048;
  static constexpr std::size_t kMaxTokenBytes = std::size_t{2} << 20;
  static constexpr std::size_t kMaxReferencedBytes = std::size_t{32} << 20;
  static constexpr std::size_t kOpenBudgetBytes = std::size_t{128} << 20;
  static constexpr std::size_t kReducedSessionBytes = std::size_t{32} << 10;
  static constexpr std::size_t kMaxOpenBytes = std::size_t{192} << 20;
  static constexpr std::size_t kMinSessionBytes = std::size_t{2} << 10;
  static constexpr std::size_t kArchiveBudgetBytes = std::size_t{64} << 20;
  // The limits of one archive, as multiples of RetentionLimits.
  static constexpr std::size_t kArchiveByteFactor = 8;
  static constexpr std::size_t kArchiveFrameFactor = 64;
  static constexpr std::size_t kMaxReportedBytes = std::size_t{16} << 20;
  static constexpr std::size_t kMaxReportedAnsweredCount = 1024;

  [[nodiscard]] Handle open_session(std::uint64_t session_id, const SocketAddress& client,
                                    TimePoint current_time, std::size_t listener_index = 0);
  void add_output(Handle session, ByteView output);
  // Call it after each frame that stays in the session's record.
  void enforce_limits(Handle session, RetentionLimits limits);
  void close_session(Handle session);
  // For the open sessions and their archives. It takes effect at once.
  void set_memory_limit(std::size_t limit_bytes);
  [[nodiscard]] bool is_over_budget() const {
    return get_allocated_bytes() > scale_budget(kOpenBudgetBytes);
  }

  // Returns the other sessions from the same address whose replies hold a token that `frame`
  // repeats, and keeps them in the log for longer.
  std::vector<std::uint64_t> find_sources(const LoggedSession& session, ByteView frame);
  // find_sources among the replies that are indexed already, so it costs a few hash look-ups. It
  // also keeps the first few sources until the session closes.
  void retain_sources(LoggedSession& session, ByteView input);
  // Returns null unless the session has issued a token and is still in the log.
  [[nodiscard]] const LoggedSession* find_session(std::uint64_t session_id) const;
  // Sets observed.sources, also to the sources of those. `observed` describes `session`.
  void attach_sources(const LoggedSession& session, ObservedSession& observed) const;
  // to_observed_session and attach_sources.
  [[nodiscard]] ObservedSession describe_session(const LoggedSession& session) const;

  // Orders sessions by how likely each is to have caused a crash or an exec at current_time.
  [[nodiscard]] std::vector<ObservedSession> get_recent_sessions(TimePoint current_time) const;
  // The few of those that select_suspects chooses.
  [[nodiscard]] std::vector<ObservedSession> get_suspect_sessions(std::span<const Bytes> hints,
                                                                  TimePoint current_time) const;
  // Returns the latest other whole sessions of the session's client address, oldest first.
  [[nodiscard]] std::vector<const LoggedSession*> list_client_sessions(const LoggedSession& session,
                                                                       std::size_t max_count) const;
  [[nodiscard]] std::size_t get_allocated_bytes() const;

 private:
  static constexpr std::size_t kMaxMemoryLimitBytes = kMaxOpenBytes + kArchiveBudgetBytes;

  struct Tier {
    std::list<LoggedSession> sessions;  // The next to be evicted is first.
    std::size_t used_bytes = 0;
  };

  [[nodiscard]] Tier& get_tier(Retention retention) {
    return tiers_[static_cast<std::size_t>(retention)];
  }
  [[nodiscard]] std::vector<Handle> look_up_sources(const LoggedSession& session, ByteView frame,
                                                    bool includes_binary_keys = true) const;
  // Appends the sources of `session` that `members` lacks, up to kMaxScriptConnectionCount in all.
  void append_sources(const LoggedSession& session, const Session& messages,
                      bool includes_binary_keys, std::vector<const LoggedSession*>& members) const;
  std::vector<std::uint64_t> mark_sources(const LoggedSession& session, ByteView frame);
  // These four change only the index, which is a cache of the replies.
  void index_client_replies(const LoggedSession& session) const;
  void index_replies(Handle session) const;
  void add_token_key(Handle session, std::uint64_t key) const;
  void release_token_key(const LoggedSession& session, std::uint64_t key) const;
  void update_used_bytes(LoggedSession& session);
  // Also makes the session the last to be reduced.
  void set_excess_bytes(LoggedSession& session, std::size_t byte_count);
  void update_archive(LoggedSession& session, const RetentionLimits& limits);
  void discard_archive(LoggedSession& session);
  void reduce_oldest_session(RetentionLimits limits);
  void set_reducible(LoggedSession& session, bool is_reducible);
  void minimize_oldest_sessions();
  [[nodiscard]] std::size_t scale_budget(std::size_t budget_bytes) const {
    return budget_bytes / (kMaxMemoryLimitBytes >> 10) * (memory_limit_bytes_ >> 10);
  }
  void move_session(Handle session, Retention retention);
  void release_sources(LoggedSession& session);
  void evict_sessions();
  void erase_session(Handle session);

  std::array<Tier, 5> tiers_;
  std::list<LoggedSession*> large_sessions_;      // The one with the oldest input is first.
  std::size_t excess_bytes_ = 0;                  // Their sum.
  std::list<LoggedSession*> reducible_sessions_;  // In the same order.
  std::size_t archive_bytes_ = 0;
  std::size_t memory_limit_bytes_ = kMaxMemoryLimitBytes;
  mutable std::unordered_map<std::uint64_t, Handle> sessions_by_token_key_;
  mutable std::unordered_map<std::uint64_t, Handle> issuing_sessions_by_id_;
  // Those with an unindexed_input_offset, by the hash of their address and by their ID.
  mutable std::map<std::pair<std::uint64_t, std::uint64_t>, Handle> unindexed_sessions_;
};

}  // namespace tocsin
