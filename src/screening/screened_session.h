#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>

#include "binding/authentication_skipper.h"
#include "binding/guess_trials.h"
#include "binding/login_translator.h"
#include "binding/translator.h"
#include "screening/system_replica.h"

namespace tocsin {

// What the sessions of one screener share.
struct ScreenerContext {
  std::unique_ptr<LongLivedReplica> replica;
  binding::Translator translator;  // For this replica.
  std::uint64_t last_connection_id = 0;
  screening_wire::ResultBatch results;  // Unsent.
  std::uint64_t round_id = 0;
  // What the round may still add to the receive buffer of a UDP service.
  std::ptrdiff_t datagram_budget_bytes = 0;
  std::uint64_t replica_step_count = 0;
  // What a session keeps as the client sent it, because translation has cost it its connection.
  enum class LiteralPart : std::uint8_t { Nothing, Numbers, BinaryInput };
  std::unordered_map<std::uint64_t, LiteralPart> literal_parts;
};

// Runs the requests of one session in the replica, one step in each round. A step is one input, or
// the end of the input. It is complete once the replica is idle and has consumed it.
class ScreenedSession {
 public:
  enum class StepState : std::uint8_t {
    Complete,
    Waiting,  // For a timeout of the replica, after which it may continue with the input.
    Unread,   // Nothing in the replica is going to read the input.
  };

  explicit ScreenedSession(ScreenerContext& context) : context_(context) {}

  void add_request(screening_wire::Request request);
  // Applies the operations that precede the next step, and completes the requests that have none.
  void prepare_step();
  // Requires prepare_step. Returns false if no step has started.
  bool start_step();
  // Starts the next step of the history at once if the current one has a reply as long as the live
  // service's. The last one is not advanced, so the history's work ends before the input starts.
  // Returns whether the step has changed.
  bool advance_history();
  [[nodiscard]] bool is_replaying_history() const { return step_ && step_->is_history; }
  // Requires a step, and a replica that was idle at the last scan.
  [[nodiscard]] StepState check_step(bool is_only_connection);
  void finish_step();
  // For a step whose input the replica does not read.
  void abandon_step();
  // Call it after each round of a step. A failure ends the step and usually its request.
  void record_round(const screening_wire::Result& round, bool is_only_step);

  // Appends the open TCP connections that no step is using.
  void append_idle_connections(std::vector<ReplicaConnection*>& connections);
  // Closes one connection that no step is using, or returns false.
  bool close_idle_connection();
  // Call it before the replica is destroyed.
  void close_connections();

  // Null unless a step is in progress.
  [[nodiscard]] ReplicaConnection* get_step_connection() const;
  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }
  // These two require a request.
  [[nodiscard]] std::uint64_t get_client_key() const { return requests_.front().client_key(); }
  // Whether the replica has yet to issue its own values for a live reply in the request.
  [[nodiscard]] bool has_pending_live_reply() const;
  [[nodiscard]] bool has_connection() const;
  [[nodiscard]] std::uint64_t get_last_round_id() const { return last_round_id_; }
  // The cost of following the session again.
  [[nodiscard]] std::uint64_t get_step_count() const { return step_count_; }
  // Whether the session has been idle for longer than it would take to replay its history.
  [[nodiscard]] bool is_worth_evicting(TimePoint current_time) const;
  // Whether a request has asked for another replica since the last call.
  [[nodiscard]] bool take_replacement() { return std::exchange(needs_replacement_, false); }

 private:
  using LiteralPart = ScreenerContext::LiteralPart;

  struct Connection {
    Connection(ScreenerContext& context, std::uint64_t client_key,
               const screening_wire::Operation& operation)
        : socket(*context.replica, operation.listener_index(),
                 {operation.server_name(), operation.application_protocol()},
                 operation.socket_index()),
          scope{client_key, ++context.last_connection_id} {}

    ReplicaConnection socket;
    binding::Scope scope;
    binding::AuthenticationSkipper authentication_skipper;
    binding::FragmentTranslator fragment_translator;
    binding::LoginTranslator login_translator;
    binding::Guesses guesses;
    Bytes live_reply;
    bool has_translated_binary_input = false;
    bool is_reopened = false;  // Its first input is from the middle of a session.
  };

  struct Step {
    Connection* connection = nullptr;
    bool is_history = false;
    bool is_end_of_input = false;
    TimePoint start_time;
    bool was_consumed = false;  // At the previous check.
    bool has_number_guess = false;
    StepWaits waits;
  };

  // The runs of a request with resolves_guesses.
  struct Readings {
    binding::GuessTrials trials;
    screening_wire::Result clean_result;  // Of the default reading.
    screening_wire::Result failure;
    std::set<Bytes> exec_signatures;  // Of all readings.
  };

  [[nodiscard]] Connection* find_connection(std::uint32_t connection_index);
  // Whether the operation is input of another session, whose connection the replica has closed. On
  // a new connection the rest of that session would issue no token.
  [[nodiscard]] bool is_source_closed(const screening_wire::Operation& operation);
  // Requires a step. False for history that the live service has not answered, and for the rest of
  // a history that has already delayed its request.
  [[nodiscard]] bool may_await_reply() const;
  // Requires a step. Whether another datagram of its flow follows without a live reply between
  // them, and is history just if the step is.
  [[nodiscard]] bool has_following_datagram() const;
  // Requires a step of datagrams. was_unanswered: the replica has not answered the previous step.
  [[nodiscard]] bool can_add_datagram(bool was_unanswered) const;
  void skip_source(std::uint32_t connection_index);
  [[nodiscard]] bool is_broken_by_guess(Connection& connection);
  [[nodiscard]] LiteralPart get_literal_part() const;
  void extend_literal_part(LiteralPart part);
  // Returns null if the session is lost.
  [[nodiscard]] Connection* prepare_connection(const screening_wire::Operation& operation);
  // Returns false if the session is lost.
  [[nodiscard]] bool send_inputs(Connection& connection);
  [[nodiscard]] std::optional<Bytes> translate_input(Connection& connection, ByteView input);
  [[nodiscard]] Bytes translate_login(Connection& connection, ByteView input);
  void report_lost_session();
  void compare_replies(Connection& connection);
  // Returns true after restarting the request with its next reading. Otherwise result_ is final.
  [[nodiscard]] bool start_next_reading();
  void finish_request();

  ScreenerContext& context_;
  std::deque<screening_wire::Request> requests_;
  std::map<std::uint32_t, Connection, std::greater<>> connections_;  // By connection_index.
  std::optional<Step> step_;
  std::uint64_t last_round_id_ = 0;
  std::uint64_t step_count_ = 0;
  TimePoint last_step_time_;
  bool needs_replacement_ = false;

  // Of the first request.
  screening_wire::Result result_;
  int operation_index_ = 0;
  std::uint64_t request_step_count_ = 0;
  TimePoint request_start_time_;
  std::optional<Readings> readings_;  // From its first run with a guess.
};

}  // namespace tocsin
