#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "binding/guesses.h"
#include "binding/value_index.h"

namespace tocsin::binding {

// Lets one long-lived replica follow many live sessions: it replaces the values that the live
// service chose with those that the replica chose. No I/O; not thread-safe.
// A small number in a request may be a handle or may equal one by chance. One of up to two digits
// or one byte is replaced only at positions where leaving it has made replies diverge. A longer one
// is replaced unless that has made them diverge.
class Translator {
 public:
  static constexpr std::size_t kDefaultMaxBytes = std::size_t{4} << 20;

  explicit Translator(std::size_t max_bytes = kDefaultMaxBytes) : index_(max_bytes) {}

  // The replies to the connection's latest request, or its greetings.
  void add_replies(const Scope& scope, ByteView live_reply, ByteView replica_reply);
  // Returns std::nullopt if the request needs no change.
  [[nodiscard]] std::optional<Bytes> translate_request(const Scope& scope, ByteView request,
                                                       Guesses* guesses = nullptr);
  // True, once, if the request repeats a token whose translation has been evicted. The session that
  // issued it must then run again.
  [[nodiscard]] bool take_evicted_tokens(const Scope& scope, ByteView request) {
    return index_.take_evicted_tokens(scope, request);
  }
  // Whether a value starts near the end of `first` and ends in `second`.
  [[nodiscard]] bool is_value_divided(const Scope& scope, ByteView first, ByteView second);

 private:
  // One ambiguous match in a connection's latest request.
  struct Trial {
    std::uint64_t connection_id = 0;
    std::size_t position_hash = 0;
    bool was_replaced = false;
  };

  void record_issued_number(ByteView live_value, ByteView value);
  [[nodiscard]] bool is_issued(std::uint64_t number) const;
  [[nodiscard]] Bytes shift_value(ByteView live_value, Bytes value, const Guesses& guesses) const;

  ValueIndex index_;
  std::deque<std::uint64_t> issued_numbers_;        // The latest short values of the replica.
  std::array<std::int8_t, 4096> scores_{};          // By position.
  std::array<std::optional<Trial>, 256> trials_{};  // By connection.
  std::size_t reply_count_ = 0;
  std::size_t trial_count_ = 0;
};

// Translates one stream, whose fragments can divide a value, or part it from its length field.
class FragmentTranslator {
 public:
  // Returns the bytes to send for `fragment`, or std::nullopt if it shows that earlier bytes were
  // wrong. The stream must then start again, with the fragment as their `lookahead`.
  [[nodiscard]] std::optional<Bytes> translate_fragment(Translator& translator, const Scope& scope,
                                                        ByteView fragment, ByteView lookahead = {},
                                                        Guesses* guesses = nullptr);
  // Call it when the live service replies. The next fragment then starts a request, unless it
  // completes a value: the reply may answer an earlier, pipelined request.
  void mark_reply() { has_reply_ = true; }
  void end_request();

 private:
  Bytes earlier_input_;  // Of the current request, while that is short.
  Bytes earlier_output_;
  bool has_reply_ = false;
};

}  // namespace tocsin::binding
