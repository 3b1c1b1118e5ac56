#include "screening/screener.h"

#include <algorithm>
#include <array>
#include <thread>

#include "platform/clock.h"
#include "platform/inet_socket.h"
#include "platform/message_framing.h"

namespace tocsin {
namespace {

using PolledSocket = decltype(pollfd::fd);

// Half of the default receive buffer of a UDP socket.
constexpr std::ptrdiff_t kRoundDatagramBytes = 96 << 10;
// A task that has just replied usually blocks as soon as it has the CPU again.
constexpr int kMaxYieldCount = 4;
// How often work can move between tasks without escaping IdleScanner, before and after its reply.
constexpr int kUnansweredHopCount = 5;
constexpr int kAnsweredHopCount = 2;
// A round may have one more step for this many since the last failure. So at most one step in this
// many fails because of another.
constexpr std::size_t kCleanStepCountPerRoundStep = 128;
// A backlog of new sessions would otherwise exhaust the workers, or grow a pool that never shrinks.
constexpr std::size_t kMaxRoundConnectionCount = 16;
// How long history may extend a round for which other input waits.
constexpr Duration kMaxRoundHistoryDuration = std::chrono::milliseconds(1);
constexpr Duration kMaxScanDelay = std::chrono::milliseconds(1);
// After this time the service is taken to be waiting for more input, as one that peeks does.
constexpr Duration kUnreadTimeout = std::chrono::milliseconds(250);
// While steps await a sleep, an empty batch shows the guard that the replica has not stalled. Here
// they all wait at once, whereas isolated replicas would await each in turn.
constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);
// While the replica answers all input, it is polled this often for output on idle connections.
constexpr Duration kDrainInterval = std::chrono::milliseconds(10);
// It fits the margin that the memory budget leaves for each replica.
constexpr std::uint64_t kUnbudgetedSnapshotBytes = std::uint64_t{8} << 20;
// Writing this much back takes about 40 ms.
constexpr std::uint64_t kMaxSnapshotBytes = std::uint64_t{256} << 20;
// A full batch of task events leaves no signal pending.
constexpr Duration kMaxReceiveTimeout = std::chrono::seconds(1);
constexpr Duration kExitIdleTimeout = std::chrono::milliseconds(2);
constexpr Duration kMaxExitDelay = std::chrono::milliseconds(500);

bool has_no_step(const ScreenedSession* session) {
  return session->get_step_connection() == nullptr;
}

// A service initialises much on its first connection, and would do so again after each restore. No
// client chooses this input, so a later hit is still that of its own session alone.
screening_wire::Request make_warm_up_request(const screening_wire::Request& sample,
                                             Protocol protocol) {
  screening_wire::Request request;
  if (protocol != Protocol::Tcp) return request;
  const bool is_http = std::ranges::any_of(sample.operations(), [](const auto& operation) {
    return operation.input().find(" HTTP/1.1\r\n") != Bytes::npos;
  });
  request.set_starts_session(true);
  request.add_operations()->set_input(is_http ? "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n" : "");
  request.add_operations()->set_end_input(true);
  return request;
}

}  // namespace

Result<> Screener::serve_requests() {
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(is_open, serve_round());
    if (!is_open) return {};
  }
}

Result<bool> Screener::serve_round() {
  if (!context_.replica) {
    TOCSIN_RETURN_IF_ERROR(replace_replica());
    return send_results();
  }
  // A service whose replica has ended once will probably end the next one too.
  if (has_lost_replica_ && allowed_replica_count_ > 1 && !has_work() && !is_exit_requested()) {
    used_replica_count_ = 2;
    has_lost_replica_ = start_spare_replica(pool_, wait_descriptor_);
  }
  if (!receive_requests()) return false;
  if (!context_.replica->has_ended()) start_steps();
  if (!round_sessions_.empty()) wait_until_idle();
  complete_steps();
  const bool needs_heartbeat = is_stalled_ && context_.replica->has_request_sleeps() &&
                               get_current_time() - last_batch_time_ > kHeartbeatInterval;
  if ((!context_.results.results().empty() || needs_heartbeat) && !send_results()) return false;
  finish_round();
  if (!needs_replacement_) return true;
  context_.results.set_has_lost_sessions(has_followed_session_);
  if (has_followed_session_ && !send_results()) return false;
  TOCSIN_RETURN_IF_ERROR(replace_replica());
  return true;
}

Result<> Screener::replace_replica() {
  screening_wire::Result loss;
  loss.set_outcome(screening_wire::LOST);
  loss.set_has_replica_ended(true);
  for (ScreenedSession* session : std::exchange(round_sessions_, {}))
    session->record_round(loss, /*is_only_step=*/false);
  for (auto& [session_id, session] : sessions_) session.close_connections();
  std::erase_if(sessions_, [](const auto& entry) { return !entry.second.has_requests(); });
  std::erase_if(busy_session_ids_, [this](std::uint64_t id) { return !sessions_.contains(id); });
  has_lost_replica_ |= has_followed_session_;
  needs_replacement_ = is_stalled_ = has_followed_session_ = false;
  if (context_.replica && context_.replica->restore_checkpoint()) {
    wait_until_idle();
    if (context_.replica->has_ended()) TOCSIN_RETURN_IF_ERROR(start_replica());
  } else {
    TOCSIN_RETURN_IF_ERROR(start_replica());
  }
  context_.translator = binding::Translator();
  context_.replica_step_count = 0;
  return {};
}

Result<> Screener::start_replica() {
  context_.replica.reset();
  pool_.recycle_replicas();
  TOCSIN_ASSIGN_OR_RETURN(frozen_replica, pool_.acquire());
  TOCSIN_ASSIGN_OR_RETURN(replica, LongLivedReplica::start(std::move(frozen_replica), settings_,
                                                           warm_up_request_.has_value()));
  context_.replica = std::move(replica);
  wait_until_idle();
  if (context_.replica->has_ended()) return make_error("the replica ended before its first input");
  if (!warm_up_request_ || !context_.replica->take_checkpoint_attempt()) return {};
  prepare_checkpoint();
  if (context_.replica->get_round().outcome() == screening_wire::CLEAN) return {};
  warm_up_request_->clear_operations();
  return start_replica();
}

void Screener::prepare_checkpoint() {
  ScreenedSession session(context_);
  // The second TLS handshake resumes the first.
  for (int count = 0; count < 2; ++count) session.add_request(*warm_up_request_);
  while (session.has_requests() && !context_.replica->has_ended()) {
    context_.datagram_budget_bytes = kRoundDatagramBytes;
    session.prepare_step();
    if (!session.start_step()) continue;
    round_sessions_ = {&session};
    wait_until_idle();
    round_sessions_.clear();
    session.finish_step();
  }
  session.close_connections();
  wait_until_idle();
  if (context_.replica->get_round().outcome() != screening_wire::CLEAN) return;
  const std::uint64_t snapshot_bytes = context_.replica->make_checkpoint(
      allowed_replica_count_ > 1 ? kMaxSnapshotBytes : kUnbudgetedSnapshotBytes);
  if (snapshot_bytes > kUnbudgetedSnapshotBytes) used_replica_count_ = 2;
  wait_until_idle();
}

Duration Screener::get_receive_timeout() const {
  if (is_stalled_) return get_scan_interval((get_current_time() - last_progress_time_) / 4);
  return has_work() ? Duration() : kMaxReceiveTimeout;
}

bool Screener::receive_requests() {
  const bool is_exiting = is_exit_requested();
  pollfd entry{static_cast<PolledSocket>(is_exiting ? channel_ : wait_descriptor_), POLLIN, 0};
  context_.replica->wait_for_activity(
      entry, std::min(get_receive_timeout(), is_exiting ? kExitIdleTimeout : Duration::max()));
  if (is_exiting) {
    // A new screener first serves the input for which the guard has started it.
    const bool is_idle = entry.revents == 0 && !has_work() && has_received_input_;
    if (is_idle || get_current_time() >= exit_deadline_) return false;
  } else if (entry.revents != 0 && agent_channel_ >= 0 && wait_until_readable(agent_channel_, {})) {
    receive_allowance();
    return true;
  }
  if (entry.revents == 0) return true;
  has_received_input_ = true;
  std::array<char, std::size_t{256} << 10> buffer;
  const std::size_t length = receive_some(channel_, buffer).value_or(0);
  input_.append(buffer.data(), length);
  ByteView remaining = input_;
  screening_wire::RequestBatch batch;
  while (true) {
    const auto payload = take_framed_message(remaining, kMaxLocalMessageBytes);
    if (!payload) return false;
    if (!*payload) break;
    if (!batch.ParseFromArray((*payload)->data(), static_cast<int>((*payload)->size())))
      return false;
    for (screening_wire::Request& request : *batch.mutable_requests()) {
      if (request.needs_fresh_replica() && !warm_up_request_)
        warm_up_request_ = make_warm_up_request(request, context_.replica->get_spec().protocol);
      ScreenedSession& session =
          sessions_.try_emplace(request.session_id(), context_).first->second;
      if (!session.has_requests()) busy_session_ids_.push_back(request.session_id());
      if (request.expects_injection()) clean_step_count_ = 0;
      session.add_request(std::move(request));
    }
  }
  input_.erase(0, input_.size() - remaining.size());
  return length > 0;
}

void Screener::receive_allowance() {
  screening_wire::Allowance allowance;
  std::ignore = allowance.ParseFromString(receive_message(agent_channel_).value_or(""));
  allowed_replica_count_ = allowance.replica_count();
  if (used_replica_count_ > allowed_replica_count_)
    exit_deadline_ = get_current_time() + kMaxExitDelay;
}

bool Screener::send_results() {
  const Result<> status = send_message(channel_, context_.results.SerializeAsString());
  context_.results.Clear();
  last_batch_time_ = get_current_time();
  return status.has_value();
}

void Screener::start_steps() {
  // What happened between two rounds is the work of the steps that are still waiting.
  if (round_sessions_.empty()) {
    context_.replica->clear_round();
    context_.replica->observe_background_tasks();
  }
  ++context_.round_id;
  context_.datagram_budget_bytes = kRoundDatagramBytes;
  // An input may repeat a value from any session's reply, so all replies are applied first.
  for (const std::uint64_t session_id : busy_session_ids_) sessions_.at(session_id).prepare_step();
  std::size_t free_count = 1 + clean_step_count_ / kCleanStepCountPerRoundStep;
  std::size_t connection_count = std::min(unread_step_count_, kMaxRoundConnectionCount - 1);
  std::set<std::uint64_t> replaying_client_keys;
  for (const std::uint64_t session_id : busy_session_ids_) {
    ScreenedSession& session = sessions_.at(session_id);
    if (!session.has_requests()) continue;
    // The guard takes a login as known once it has sent that history, so later input waits for it.
    if (session.has_pending_live_reply()) {
      replaying_client_keys.insert(session.get_client_key());
    } else if (replaying_client_keys.contains(session.get_client_key())) {
      continue;
    }
    if (!session.has_connection()) {
      if (++connection_count > kMaxRoundConnectionCount) continue;
      if (context_.replica->is_full()) evict_connection(true);
    }
    if (!session.start_step()) continue;
    context_.replica->set_isolation(session_id == 0 && sessions_.size() == 1);
    has_followed_session_ |= session_id != 0;
    round_sessions_.push_back(&session);
    ++clean_step_count_;
    last_progress_time_ = get_current_time();
    if (--free_count == 0) break;
  }
}

ReplicaConnection* Screener::find_unsettled_connection() const {
  const auto match = std::find_if(round_sessions_.rbegin(), round_sessions_.rend(),
                                  [this](const ScreenedSession* session) {
                                    return session->get_last_round_id() == context_.round_id &&
                                           !session->get_step_connection()->is_settled();
                                  });
  return match == round_sessions_.rend() ? nullptr : (*match)->get_step_connection();
}

bool Screener::check_idle(int hop_count) {
  // Without a step, the input is the close of a connection.
  const bool has_unanswered_input =
      round_sessions_.empty() ||
      std::ranges::any_of(round_sessions_, [](const ScreenedSession* session) {
        return !session->get_step_connection()->is_settled();
      });
  const TimePoint start_time = get_current_time();
  if (!context_.replica->check_idle(round_sessions_.empty() ? 1 : hop_count,
                                    has_unanswered_input)) {
    if (context_.replica->is_awaiting_sleep() && !round_sessions_.empty() &&
        get_current_time() - last_batch_time_ > kHeartbeatInterval)
      std::ignore = send_results();  // A closed channel shows again after the round.
    return false;
  }
  scan_duration_ = std::min(get_current_time() - start_time, kMaxScanDelay);
  return true;
}

bool Screener::transfer_data(bool includes_settled) {
  bool has_woken_task = false;
  for (const ScreenedSession* session : round_sessions_) {
    ReplicaConnection& connection = *session->get_step_connection();
    if (!connection.is_settled() || includes_settled) has_woken_task |= connection.transfer_data();
  }
  return has_woken_task;
}

// Input can cause output on any connection, and a task that is blocked in writing it looks idle.
bool Screener::drain_idle_connections(bool has_unanswered_input) {
  if (!has_unanswered_input && get_current_time() < next_drain_time_) return false;
  std::vector<ReplicaConnection*> connections;
  for (auto& [session_id, session] : sessions_) session.append_idle_connections(connections);
  if (drain_connections(connections)) return true;
  next_drain_time_ = get_current_time() + kDrainInterval;
  return false;
}

bool Screener::advance_histories() {
  if (context_.replica->get_round().outcome() != screening_wire::CLEAN ||
      (get_current_time() - last_progress_time_ > kMaxRoundHistoryDuration &&
       !sessions_.contains(0))) {
    return false;
  }
  bool has_advanced = false;
  for (ScreenedSession* session : round_sessions_) has_advanced |= session->advance_history();
  std::erase_if(round_sessions_, has_no_step);
  // The limits are those of one request, not of a whole history.
  if (has_advanced && sessions_.contains(0)) context_.replica->restart_limits();
  return has_advanced;
}

// It sleeps on the input that was sent last, whose reply is usually the last one.
void Screener::wait_until_idle() {
  LongLivedReplica& replica = *context_.replica;
  replica.start_round(round_sessions_.size());
  TimePoint activity_time = get_current_time();
  replica.restart_scan();
  for (int yield_count = 0; !replica.has_ended();) {
    const ReplicaConnection* awaited = find_unsettled_connection();
    if (awaited == nullptr && yield_count++ < kMaxYieldCount) {
      if (yield_count > 1) std::this_thread::yield();
    } else {
      pollfd entry = awaited != nullptr ? awaited->get_poll_entry()
                                        : pollfd{.fd = static_cast<PolledSocket>(-1)};
      // A scan that starts before the reply is wasted, so the reply gets as long as a scan takes.
      const bool has_events = replica.wait_for_activity(
          entry, std::max(get_scan_interval(get_current_time() - activity_time),
                          awaited != nullptr ? scan_duration_ : Duration()));
      bool has_woken_task = transfer_data(false);
      const bool has_settled = awaited != nullptr && awaited->is_settled();
      has_woken_task |= advance_histories();
      awaited = find_unsettled_connection();
      if (has_woken_task || has_events || has_settled) {
        activity_time = get_current_time();
        replica.restart_scan();
        replica.check_round_limits();
        if (awaited != nullptr) continue;
      }
    }
    const int hop_count = awaited != nullptr ? kUnansweredHopCount : kAnsweredHopCount;
    if (!check_idle(hop_count)) continue;
    if (!transfer_data(true) && !drain_idle_connections(awaited != nullptr)) return;
    activity_time = get_current_time();
    yield_count = 0;
  }
}

void Screener::complete_steps() {
  using StepState = ScreenedSession::StepState;
  const std::size_t step_count = round_sessions_.size();
  if (context_.replica->get_round().outcome() != screening_wire::CLEAN) clean_step_count_ = 0;
  std::vector<ScreenedSession*> unread_sessions;
  for (ScreenedSession* session : round_sessions_) {
    session->record_round(context_.replica->get_round(), step_count == 1);
    if (session->get_step_connection() == nullptr) continue;
    const StepState state = session->check_step(sessions_.size() == 1);
    if (state == StepState::Complete) session->finish_step();
    if (state == StepState::Unread) unread_sessions.push_back(session);
  }
  context_.replica->clear_round();
  unread_step_count_ = unread_sessions.size();
  std::erase_if(round_sessions_, has_no_step);
  is_stalled_ = step_count > 0 && round_sessions_.size() == step_count;
  // A service with a fixed number of workers reads a connection only once another has closed.
  const bool is_deadlocked = is_stalled_ && unread_sessions.size() == step_count &&
                             unread_sessions.back()->get_last_round_id() != context_.round_id;
  for (std::size_t count = 0; count < unread_sessions.size() && evict_connection(true); ++count)
    is_stalled_ = false;
  if (is_deadlocked && std::exchange(is_stalled_, false) && !evict_connection(false)) {
    is_stalled_ = get_current_time() - last_progress_time_ < kUnreadTimeout;
    if (!is_stalled_) unread_sessions.front()->abandon_step();
    std::erase_if(round_sessions_, has_no_step);
  }
}

bool Screener::evict_connection(bool spares_busy_sessions) {
  const bool is_full = context_.replica->is_full();
  const TimePoint current_time = get_current_time();
  std::vector<std::pair<std::uint64_t, std::uint64_t>> candidates;
  for (const auto& [session_id, session] : sessions_) {
    if (session.has_connection() && !(spares_busy_sessions && session.has_requests()) &&
        (is_full || session_id == 0 || session.is_worth_evicting(current_time)))
      candidates.emplace_back(is_full ? session.get_last_round_id() : session.get_step_count(),
                              session_id);
  }
  while (!candidates.empty()) {
    const auto oldest = std::ranges::min_element(candidates);
    ScreenedSession& session = sessions_.at(oldest->second);
    if (session.close_idle_connection()) {
      // Otherwise it stays, so that a token in its last live reply is still learned.
      if (is_full && !session.has_connection() &&
          std::ranges::count(busy_session_ids_, oldest->second) == 0)
        sessions_.erase(oldest->second);
      return true;
    }
    candidates.erase(oldest);
  }
  return false;
}

void Screener::finish_round() {
  bool has_isolated_request_ended = false;
  std::erase_if(busy_session_ids_, [&](std::uint64_t session_id) {
    ScreenedSession& session = sessions_.at(session_id);
    needs_replacement_ |= session.take_replacement();
    has_isolated_request_ended |= session_id == 0 && !session.has_connection();
    if (session.has_requests()) return false;
    if (!session.has_connection()) sessions_.erase(session_id);
    return true;
  });
  // The close of a connection must not count as the work of the next request.
  if (has_isolated_request_ended && !needs_replacement_) wait_until_idle();
  needs_replacement_ |= context_.replica->has_ended();
}

}  // namespace tocsin
