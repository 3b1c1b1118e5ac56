#include "screening/screened_session.h"

#include <algorithm>

#include "binding/reply_comparison.h"
#include "binding/text_fields.h"
#include "platform/clock.h"
#include "platform/socket_queues.h"

namespace tocsin {

using screening_wire::Operation;

void ScreenedSession::add_request(screening_wire::Request request) {
  requests_.push_back(std::move(request));
}

ScreenedSession::Connection* ScreenedSession::find_connection(std::uint32_t connection_index) {
  const auto entry = connections_.find(connection_index);
  return entry == connections_.end() ? nullptr : &entry->second;
}

ReplicaConnection* ScreenedSession::get_step_connection() const {
  return step_ ? &step_->connection->socket : nullptr;
}

bool ScreenedSession::has_connection() const {
  return std::ranges::any_of(connections_,
                             [](const auto& entry) { return entry.second.socket.has_socket(); });
}

bool ScreenedSession::has_pending_live_reply() const {
  const auto& operations = requests_.front().operations();
  return std::any_of(operations.begin() + operation_index_, operations.end(),
                     std::mem_fn(&Operation::has_live_reply));
}

bool ScreenedSession::is_source_closed(const Operation& operation) {
  if (operation.connection_index() == 0 || !operation.has_input()) return false;
  Connection* const connection = find_connection(operation.connection_index());
  if (connection == nullptr) return false;
  connection->socket.complete_reply();
  return connection->socket.is_closed() && connection->socket.has_socket();
}

bool ScreenedSession::may_await_reply() const {
  constexpr Duration kMaxAwaitedHistoryDuration = std::chrono::milliseconds(250);
  if (!step_->is_history) return true;
  const auto& operations = requests_.front().operations();
  return step_->start_time - request_start_time_ < kMaxAwaitedHistoryDuration &&
         operation_index_ < operations.size() && operations[operation_index_].has_live_reply();
}

bool ScreenedSession::has_following_datagram() const {
  const auto& operations = requests_.front().operations();
  if (!step_->connection->socket.is_datagram() || operation_index_ == operations.size())
    return false;
  const Operation& next = operations[operation_index_];
  return next.has_input() && next.is_history() == step_->is_history &&
         next.connection_index() == operations[operation_index_ - 1].connection_index();
}

void ScreenedSession::skip_source(std::uint32_t connection_index) {
  const auto& operations = requests_.front().operations();
  while (operation_index_ < operations.size() &&
         operations[operation_index_].connection_index() == connection_index)
    ++operation_index_;
}

void ScreenedSession::prepare_step() {
  while (!step_ && !requests_.empty()) {
    const screening_wire::Request& request = requests_.front();
    if (operation_index_ == 0 && request.starts_session()) close_connections();
    if (operation_index_ == request.operations_size()) {
      const bool is_isolated = request.session_id() == 0;
      finish_request();
      if (is_isolated) return;
      continue;
    }
    const Operation& operation = request.operations(operation_index_);
    if (is_source_closed(operation)) {
      skip_source(operation.connection_index());
      continue;
    }
    if (operation.has_input() || operation.has_end_input()) return;
    ++operation_index_;
    if (Connection* connection = find_connection(operation.connection_index())) {
      connection->fragment_translator.mark_reply();
      connection->guesses.applied &= binding::kNumberGuesses;
      Bytes& reply = connection->live_reply;
      reply.append(operation.live_reply(), 0,
                   ReplicaConnection::kMaxRetainedReplyBytes - reply.size());
      if (reply.size() > connection->socket.get_reply().size()) connection->socket.complete_reply();
      context_.translator.add_replies(connection->scope, reply, connection->socket.get_reply());
    }
  }
}

bool ScreenedSession::start_step() {
  if (step_ || requests_.empty() || context_.datagram_budget_bytes <= 0 ||
      operation_index_ == requests_.front().operations_size()) {
    return false;
  }
  const screening_wire::Request& request = requests_.front();
  if (request.needs_fresh_replica() && request_step_count_ == 0 &&
      context_.replica_step_count != 0) {
    needs_replacement_ = true;
    return false;
  }
  if (request.simulates_helper_output()) context_.replica->simulate_helper_output();
  const Operation& operation = request.operations(operation_index_);
  if (request.needs_fresh_replica() && request.advances_clocks() && !operation.is_history())
    context_.replica->advance_clocks();
  context_.replica->set_ends_at_hit(request.needs_fresh_replica() && !operation.is_history());
  Connection* const connection = prepare_connection(operation);
  if (connection == nullptr) {
    report_lost_session();
    return false;
  }
  step_ = {connection, operation.is_history(), operation.has_end_input(), get_current_time()};
  if (operation.connection_index() == 0 && connection->is_reopened) result_.set_is_reopened(true);
  last_round_id_ = context_.round_id;
  last_step_time_ = step_->start_time;
  ++step_count_;
  if (request_step_count_++ == 0) request_start_time_ = step_->start_time;
  ++context_.replica_step_count;
  if (operation.has_input()) {
    if (!send_inputs(*connection)) report_lost_session();
  } else {
    if (!connection->socket.is_closed()) connection->socket.end_input();
    ++operation_index_;
  }
  return step_.has_value();
}

bool ScreenedSession::advance_history() {
  if (!is_replaying_history()) return false;
  const ReplicaConnection& socket = step_->connection->socket;
  if (socket.is_datagram() || !socket.has_reply() || !socket.is_settled()) return false;
  const auto& operations = requests_.front().operations();
  std::size_t live_reply_bytes = 0;
  auto next = operations.begin() + operation_index_;
  for (; next != operations.end() && next->has_live_reply(); ++next)
    live_reply_bytes += next->live_reply().size();
  if (next == operations.end() || !next->is_history() || !next->has_input() ||
      live_reply_bytes != socket.get_reply().size() ||
      live_reply_bytes == ReplicaConnection::kMaxRetainedReplyBytes) {
    return false;
  }
  finish_step();
  start_step();
  return true;
}

bool ScreenedSession::is_worth_evicting(TimePoint current_time) const {
  constexpr Duration kReconnectionDuration = std::chrono::milliseconds(2);
  constexpr Duration kStepDuration = std::chrono::microseconds(250);
  constexpr std::uint64_t kMaxHistoryStepCount = 256;
  return current_time - last_step_time_ >=
         kReconnectionDuration +
             kStepDuration * static_cast<int>(std::min(step_count_, kMaxHistoryStepCount));
}

void ScreenedSession::report_lost_session() {
  step_.reset();
  result_.set_outcome(screening_wire::LOST);
  finish_request();
  close_connections();
}

// A translated length makes a service reject the request, or wait for the rest of it.
bool ScreenedSession::is_broken_by_guess(Connection& connection) {
  const ReplicaConnection& socket = connection.socket;
  return requests_.front().session_id() != 0 && &connection == find_connection(0) &&
         (connection.guesses.applied & binding::kNumberGuesses) != 0 && socket.has_socket() &&
         !socket.is_datagram() &&
         (socket.is_closed() || (!socket.has_reply() && !connection.live_reply.empty()));
}

ScreenedSession::LiteralPart ScreenedSession::get_literal_part() const {
  const auto entry = context_.literal_parts.find(requests_.front().session_id());
  return entry == context_.literal_parts.end() ? LiteralPart::Nothing : entry->second;
}

void ScreenedSession::extend_literal_part(LiteralPart part) {
  constexpr std::size_t kMaxLiteralSessionCount = 65536;
  const std::uint64_t session_id = requests_.front().session_id();
  if (session_id == 0 || part <= get_literal_part()) return;
  if (context_.literal_parts.size() == kMaxLiteralSessionCount) context_.literal_parts.clear();
  context_.literal_parts[session_id] = part;
}

ScreenedSession::Connection* ScreenedSession::prepare_connection(const Operation& operation) {
  if (Connection* connection = find_connection(operation.connection_index())) {
    connection->socket.complete_reply();
    if (operation.has_input() && is_broken_by_guess(*connection)) {
      extend_literal_part(LiteralPart::Numbers);
      return nullptr;
    }
    // Data that a service pushes to its clients misaligns the replies, whose differences then look
    // like tokens. Each later request would repeat the history, and lose the connection again.
    if (operation.has_input() && operation.connection_index() == 0 &&
        requests_.front().starts_session() && connection->has_translated_binary_input &&
        connection->socket.is_closed() && connection->socket.has_socket()) {
      extend_literal_part(LiteralPart::BinaryInput);
    }
    compare_replies(*connection);
    // A service that has closed the connection does not see the end of the input.
    if (!connection->socket.is_closed() ||
        (!operation.has_input() && connection->socket.has_socket())) {
      return connection;
    }
    // An evicted connection has lost the history that was sent on it.
    if (!connection->socket.has_socket() && requests_.front().session_id() != 0) return nullptr;
  }
  // The guard repeats the request with its history. If the replica closes the connection even then,
  // the rest is sent on a new one: the live service has read it, or may do so.
  if (!requests_.front().starts_session()) return nullptr;
  const bool is_reopened = connections_.erase(operation.connection_index()) > 0;
  Connection& connection = connections_
                               .try_emplace(operation.connection_index(), context_,
                                            requests_.front().client_key(), operation)
                               .first->second;
  connection.is_reopened = is_reopened;
  if (operation.opens_reply_port()) connection.socket.track_reply_port();
  if (operation.follows_reply_port()) {
    Connection* const opening_flow = find_connection(1);
    connection.socket.follow_reply_port(opening_flow != nullptr ? &opening_flow->socket : nullptr);
    if (ReplicaConnection::kSupportsReplyPorts && connection.socket.is_closed())
      result_.set_lacks_reply_port(true);
  }
  return &connection;
}

// History shares a step only while neither the live service nor the replica answers it.
bool ScreenedSession::can_add_datagram(bool was_unanswered) const {
  if (context_.datagram_budget_bytes <= 0 || !has_following_datagram()) return false;
  const screening_wire::Request& request = requests_.front();
  if (!step_->is_history) return !request.locates_failure();
  return was_unanswered && operation_index_ + 1 < request.operations_size() &&
         !request.operations(operation_index_ + 1).has_live_reply();
}

bool ScreenedSession::send_inputs(Connection& connection) {
  const screening_wire::Request& request = requests_.front();
  const bool was_unanswered = request_step_count_ > 1 && !connection.socket.has_reply() &&
                              !request.operations(operation_index_).follows_reply_port();
  if (request.operations(operation_index_).connection_index() == 0) {
    const binding::Guesses previous = connection.guesses;
    connection.guesses = readings_ ? readings_->trials.get_guesses() : binding::Guesses();
    connection.guesses.applied = previous.applied;
    connection.guesses.aligned = previous.aligned;
    if (get_literal_part() != LiteralPart::Nothing)
      connection.guesses.literal = binding::kNumberGuesses;
  }
  do {
    const ByteView input = connection.authentication_skipper.filter_message(
        request.operations(operation_index_++).input(),
        context_.replica->get_spec().settings.authentication_prefix);
    const std::optional<Bytes> translated =
        translate_input(connection, translate_login(connection, input));
    if (!translated) return false;
    connection.has_translated_binary_input |=
        *translated != input && binding::has_binary_header(input);
    step_->has_number_guess |=
        (connection.guesses.applied & binding::kNumberGuesses) != 0 && *translated != input;
    connection.socket.send_input(*translated);
    if (!connection.socket.is_datagram()) return true;
    context_.datagram_budget_bytes -=
        static_cast<std::ptrdiff_t>(estimate_datagram_buffer_bytes(input.size()));
  } while (can_add_datagram(was_unanswered));
  return true;
}

Bytes ScreenedSession::translate_login(Connection& connection, ByteView input) {
  if ((connection.guesses.literal & binding::kLoginGuess) != 0) return Bytes(input);
  std::optional<Bytes> translated = connection.login_translator.translate_message(
      input, context_.replica->get_spec().settings.login);
  if (!translated) return Bytes(input);
  connection.guesses.applied |= binding::kLoginGuess;
  return std::move(*translated);
}

std::optional<Bytes> ScreenedSession::translate_input(Connection& connection, ByteView input) {
  const screening_wire::Request& request = requests_.front();
  if (get_literal_part() == LiteralPart::BinaryInput && binding::has_binary_header(input))
    return Bytes(input);
  // The guard repeats a lost request with the sessions that issued its tokens.
  if (request.session_id() != 0 && !step_->is_history &&
      context_.translator.take_evicted_tokens(connection.scope, input))
    return std::nullopt;
  ByteView lookahead;
  if (connection.socket.is_datagram()) {
    connection.fragment_translator.end_request();
  } else {
    const auto first = request.operations().begin() + operation_index_;
    const auto next = std::find_if_not(first, request.operations().end(),
                                       std::mem_fn(&Operation::has_live_reply));
    if (next != request.operations().end() &&
        find_connection(next->connection_index()) == &connection &&
        (next == first ||
         context_.translator.is_value_divided(connection.scope, input, next->input()))) {
      lookahead = next->input();
    }
  }
  const auto translate = [&] {
    return connection.fragment_translator.translate_fragment(context_.translator, connection.scope,
                                                             input, lookahead, &connection.guesses);
  };
  std::optional<Bytes> translated = translate();
  // A request that has its history would only fail again. The second call ignores earlier bytes.
  return translated || !request.starts_session() ? translated : translate();
}

void ScreenedSession::compare_replies(Connection& connection) {
  if (connection.live_reply.empty()) return;
  screening_wire::ResultBatch& results = context_.results;
  results.set_compared_count(results.compared_count() + 1);
  if (!binding::have_same_shape(connection.live_reply, connection.socket.get_reply()))
    results.set_diverged_count(results.diverged_count() + 1);
  connection.live_reply.clear();
}

void ScreenedSession::finish_step() {
  // A guess may have broken the framing of the request, which has then not run.
  if (step_->has_number_guess && !step_->is_history && requests_.front().session_id() != 0 &&
      !step_->connection->socket.is_datagram()) {
    ReplicaConnection& socket = step_->connection->socket;
    socket.complete_reply();
    if (socket.is_closed() || !socket.has_reply()) result_.set_is_refused(true);
  }
  if (const ReplicaConnection& socket = step_->connection->socket; !step_->is_end_of_input) {
    result_.set_has_reply(socket.is_settled());
    const bool is_reset = socket.is_reset();
    if (is_reset || (socket.is_closed() && !socket.has_reply())) result_.set_is_refused(true);
    if (is_reset && !socket.has_reply() && !socket.has_earlier_input() &&
        !step_->connection->is_reopened) {
      result_.set_has_discarded_input(true);
    }
  }
  last_step_time_ = get_current_time();
  step_.reset();
  prepare_step();
}

void ScreenedSession::abandon_step() {
  result_.set_is_refused(true);
  finish_step();
}

void ScreenedSession::record_round(const screening_wire::Result& round, bool is_only_step) {
  if (!step_->is_history) {
    if (round.has_pending_sleep()) result_.set_has_pending_sleep(true);
    for (const Bytes& signature : round.exec_signatures()) {
      if (result_.exec_signatures_size() < LongLivedReplica::kMaxExecSignatureCount)
        result_.add_exec_signatures(signature);
    }
  }
  if (round.outcome() == screening_wire::CLEAN) return;
  if (step_->is_history && !round.has_replica_ended()) return;
  if (step_->is_history && requests_.front().session_id() == 0) {
    const std::uint32_t index =
        requests_.front().operations(operation_index_ - 1).connection_index();
    if (index == 0) {
      result_.set_has_skipped_history(true);
    } else {
      result_.add_skipped_connection_indexes(index);
      skip_source(index);
    }
    request_step_count_ = 0;
    step_.reset();
    return;
  }
  result_.set_outcome(round.outcome());
  result_.set_is_attributed(is_only_step);
  result_.set_later_operation_count(requests_.front().operations_size() - operation_index_);
  result_.set_bug_id(round.bug_id());
  result_.set_has_replica_ended(round.has_replica_ended());
  result_.set_is_at_end_of_input(step_->is_end_of_input);
  result_.set_has_reply(step_->connection->socket.is_settled());
  // Input that the replica has yet to read would fail a later round, so its connection is reset.
  const bool is_incomplete =
      operation_index_ < requests_.front().operations_size() ||
      (!round.has_replica_ended() && check_step(false) != StepState::Complete);
  step_.reset();
  result_.set_is_incomplete(is_incomplete || round.has_replica_ended());
  finish_request();
  if (is_incomplete) close_connections();
}

bool ScreenedSession::start_next_reading() {
  using Step = binding::GuessTrials::Step;
  const Connection* const connection = find_connection(0);
  const binding::Guesses guesses = connection != nullptr ? connection->guesses : binding::Guesses();
  const screening_wire::Outcome outcome = result_.outcome();
  const bool has_failed = outcome == screening_wire::HIT || outcome == screening_wire::CRASH;
  if ((!readings_ && guesses.applied == 0) || (!has_failed && outcome != screening_wire::CLEAN))
    return false;
  if (!readings_) readings_ = {binding::GuessTrials(requests_.front().needs_fresh_replica())};
  auto& [trials, clean_result, failure, exec_signatures] = *readings_;
  const bool is_probe = trials.is_probe();
  if (!is_probe) {
    exec_signatures.insert(result_.exec_signatures().begin(), result_.exec_signatures().end());
    if (has_failed || trials.is_default_reading()) (has_failed ? failure : clean_result) = result_;
  }
  // A service that closes the connection has refused the number, even if later input fails.
  const Step step = trials.record_run(guesses, has_failed && !(is_probe && result_.is_reopened()));
  if (step == Step::Repeat) return true;
  result_ = step == Step::ReportFailure ? failure : clean_result;
  result_.mutable_exec_signatures()->Assign(exec_signatures.begin(), exec_signatures.end());
  return false;
}

void ScreenedSession::finish_request() {
  const screening_wire::Request& request = requests_.front();
  const bool is_isolated = request.session_id() == 0;
  const bool resolves_guesses = is_isolated && request.resolves_guesses();
  const Connection* const connection = find_connection(0);
  const bool has_guesses = connection != nullptr && connection->guesses.applied != 0;
  result_.set_has_guesses(has_guesses && !resolves_guesses);
  // The verifier decides between the readings of a guess.
  result_.set_reports_edges(request.needs_fresh_replica()
                                ? context_.replica->reports_edges() && !has_guesses && !readings_ &&
                                      result_.exec_signatures_size() <
                                          LongLivedReplica::kMaxExecSignatureCount
                                : context_.replica->has_edge_filter());
  const bool is_finished = !resolves_guesses || !start_next_reading();
  if (is_finished && request.request_id() != 0) {
    result_.set_request_id(request.request_id());
    context_.results.add_results()->Swap(&result_);
  }
  result_.Clear();
  if (request.ends_session()) context_.literal_parts.erase(request.session_id());
  if (request.ends_session() || is_isolated) close_connections();
  needs_replacement_ |= request.replaces_replica() || request.needs_fresh_replica();
  operation_index_ = 0;
  request_step_count_ = 0;
  if (!is_finished) return;
  readings_.reset();
  requests_.pop_front();
}

void ScreenedSession::append_idle_connections(std::vector<ReplicaConnection*>& connections) {
  for (auto& [index, connection] : connections_) {
    ReplicaConnection& socket = connection.socket;
    if (&socket != get_step_connection() && !socket.is_closed() && !socket.is_datagram())
      connections.push_back(&socket);
  }
}

bool ScreenedSession::close_idle_connection() {
  // The session's own connection goes last.
  for (auto& [index, connection] : connections_) {
    if (!connection.socket.has_socket() || (step_ && step_->connection == &connection)) continue;
    connection.socket.close();
    return true;
  }
  return false;
}

void ScreenedSession::close_connections() {
  for (auto& [index, connection] : connections_) compare_replies(connection);
  step_.reset();
  connections_.clear();
}

}  // namespace tocsin
