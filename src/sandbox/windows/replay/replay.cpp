#include "sandbox/windows/replay/replay.h"

#include <deque>

#include "binding/script_binder.h"
#include "sandbox/windows/replay/client_connection.h"

namespace tocsin {
namespace {

constexpr Duration kScanInterval = std::chrono::milliseconds(1);
// CPU time advances in ticks of up to 15.6 ms, and a debug event can be charged one.
constexpr Duration kMinCpuLimit = std::chrono::milliseconds(100);
// A loop of short sleeps counts as periodic after this time.
constexpr Duration kMaxSleepLoopTime = std::chrono::seconds(1);

class Replay {
 public:
  Replay(Replica& replica, const ReplayScript& script, Duration cpu_limit, bool is_client_remote)
      : replica_(replica),
        settings_(replica.get_spec().settings),
        binder_(script, settings_.login, settings_.authentication_prefix),
        cpu_limit_(std::max(cpu_limit, kMinCpuLimit)),
        is_client_remote_(is_client_remote),
        replies_(std::max<std::size_t>(binder_.get_script().messages.size(), 1)) {}

  Result<ReplayOutcome> run_to_end() {
    const std::size_t message_count = binder_.get_script().messages.size();
    if (message_count == 0) {
      TOCSIN_ASSIGN_OR_RETURN(connection, find_connection({}));
      end_input(*connection);
    }
    while (!outcome_ && sent_message_count_ < message_count)
      TOCSIN_RETURN_IF_ERROR(send_next_message());

    ReplayOutcome outcome = outcome_.value_or(ReplayOutcome());
    outcome.ambiguous_match_count = binder_.get_ambiguous_match_count();
    outcome.sent_script = binder_.take_sent_script();
    outcome.replies = std::move(replies_);
    outcome.sent_message_count = sent_message_count_;
    outcome.exec_calls = std::move(exec_calls_);
    outcome.has_sent_end_of_input = has_sent_end_of_input_;
    outcome.has_skipped_timer = replica_.skips_polling_thread();
    outcome.write = replica_.get_observed_write();
    return outcome;
  }

 private:
  struct Connection {
    Connection(Replica& replica, const MessageRoute& route, bool is_remote)
        : socket(replica, route.listener_index, route.socket_index, route.tls, kMaxSessionBytes,
                 is_remote) {}

    ClientConnection socket;
    std::size_t message_index = 0;
    std::size_t saved_bytes = 0;  // Of socket.get_reply().
  };

  Result<Connection*> find_connection(const MessageRoute& route) {
    if (route.connection_index == connections_.size() &&
        !connections_.emplace_back(replica_, route, is_client_remote_).socket.has_socket())
      return make_error("the replica refused a connection");
    return &connections_.at(route.connection_index);
  }

  Result<> send_next_message() {
    const std::size_t index = sent_message_count_++;
    const MessageRoute route = binder_.get_script().layout.get_route(index);
    TOCSIN_ASSIGN_OR_RETURN(connection, find_connection(route));
    connection->message_index = index;
    connection->saved_bytes = 0;
    connection->socket.send_input(binder_.prepare_message(index, replies_));
    wait_until_finished(connection->socket);
    const bool is_last = sent_message_count_ == binder_.get_script().messages.size();
    const bool is_answered = connection->socket.is_settled();
    if (is_last && is_answered) wait_for_polling_threads(connection->socket);
    if (route.closes_connection || is_last) end_input(*connection);
    // The end of the input may be what completes the request.
    if (is_last && !is_answered) wait_for_polling_threads(connection->socket);
    return {};
  }

  void end_input(Connection& connection) {
    if (outcome_ || connection.socket.is_datagram() || connection.socket.is_closed()) return;
    has_sent_end_of_input_ = sent_message_count_ == binder_.get_script().messages.size();
    connection.saved_bytes = 0;
    connection.socket.end_input();
    wait_until_finished(connection.socket);
  }

  // Gives each polling thread one more turn. That time is not charged to replay_timeout.
  void wait_for_polling_threads(ClientConnection& socket) {
    if (outcome_ || !socket.has_polling_thread()) return;
    const Duration delay = socket.get_polling_delay();
    start_time_ += delay;
    wait_until_finished(socket, delay);
  }

  void wait_until_finished(ClientConnection& socket, Duration min_duration = {}) {
    const TimePoint step_time = get_current_time();
    while (!outcome_) {
      pollfd entry = socket.get_poll_entry();
      wait_for_entry(entry, kScanInterval);
      transfer_data();
      const Activity activity = scan_replica(socket);
      if (activity == Activity::Sleeping && get_current_time() - step_time > kMaxSleepLoopTime)
        replica_.ignore_current_sleeps();
      // A thread that is blocked in send continues once its reply has been read.
      const bool has_moved_data = transfer_data();
      ReplicaEvents events = replica_.take_events();
      std::ranges::move(events.exec_calls, std::back_inserter(exec_calls_));
      outcome_ = std::move(events.outcome);
      if (activity == Activity::Blocked && !has_moved_data &&
          get_current_time() - step_time >= min_duration)
        return;
      if (!outcome_) outcome_ = check_limits();
    }
  }

  Activity scan_replica(ClientConnection& socket) {
    if (!socket.is_settled() && !socket.is_silent()) return Activity::Running;
    // A socket that is accepted during the first scan of the sockets appears in the second.
    if (socket.is_input_pending(/*is_only_connection=*/true)) return Activity::Running;
    const Activity activity = replica_.scan_threads();
    return activity == Activity::Blocked && socket.is_input_pending(/*is_only_connection=*/true)
               ? Activity::Running
               : activity;
  }

  bool transfer_data() {
    bool has_moved_data = false;
    for (Connection& connection : connections_) {
      has_moved_data |= connection.socket.transfer_data();
      const ByteView reply = connection.socket.get_reply();
      const ByteView new_part = reply.substr(std::exchange(connection.saved_bytes, reply.size()),
                                             kMaxSessionBytes - reply_bytes_);
      replies_[connection.message_index] += new_part;
      reply_bytes_ += new_part.size();
    }
    return has_moved_data;
  }

  std::optional<ReplayOutcome> check_limits() {
    const Duration duration = get_current_time() - start_time_;
    if (duration > cpu_limit_ && replica_.read_cpu_time() - initial_cpu_time_ > cpu_limit_)
      return {
          {ReplayEnd::LimitExceeded, fmt::format("cpu_limit={}ms", to_milliseconds(cpu_limit_))}};
    if (const Duration timeout = settings_.limits.replay_timeout; duration > timeout)
      return {{ReplayEnd::Timeout, fmt::format("timeout={}ms", to_milliseconds(timeout))}};
    return std::nullopt;
  }

  Replica& replica_;
  const ReplicaSettings& settings_;
  binding::ScriptBinder binder_;
  Duration cpu_limit_;
  bool is_client_remote_;
  TimePoint start_time_ = get_current_time();
  Duration initial_cpu_time_ = replica_.read_cpu_time();

  std::deque<Connection> connections_;
  std::vector<Bytes> replies_;
  std::size_t reply_bytes_ = 0;
  std::size_t sent_message_count_ = 0;
  bool has_sent_end_of_input_ = false;
  std::vector<ObservedExec> exec_calls_;
  std::optional<ReplayOutcome> outcome_;
};

}  // namespace

Result<ReplayOutcome> run_replay(Replica& replica, const ReplayScript& script, Duration cpu_limit,
                                 bool is_client_remote) {
  return Replay(replica, script, cpu_limit, is_client_remote).run_to_end();
}

}  // namespace tocsin
