#pragma once

#include <span>

#include "binding/value_index.h"

namespace tocsin::binding {

// Produces the messages of one replay from a script and the replica's replies so far. It fills the
// script's bindings, and finds new ones if the script has recorded replies. No I/O.
// Invariant: a prepared message holds only bytes of the script, of the replica's replies and of the
// login, and the messages together stay within kMaxSessionBytes.
class ScriptBinder {
 public:
  // `login` is the host's replica login, and must outlive the binder. A login message that it
  // lacks is empty, so that a forged reference costs no more than any other forgery.
  ScriptBinder(const ReplayScript& script, const Session& login,
               ByteView authentication_prefix = {});

  // Call it for each message in turn. replies[i] is the replica's reply to message i.
  [[nodiscard]] Bytes prepare_message(std::size_t message_index, std::span<const Bytes> replies);

  // Replacing a client's login can split messages, so this need not match the original script.
  [[nodiscard]] const ReplayScript& get_script() const { return script_; }
  // See ReplayOutcome::sent_script. Its bindings hold filler in place of possible secrets.
  [[nodiscard]] ReplayScript take_sent_script();
  // The most ambiguous matches in one message; see ReplayScript::ambiguous_match_mask.
  [[nodiscard]] std::size_t get_ambiguous_match_count() const { return ambiguous_match_count_; }

 private:
  struct BoundValue {
    Binding binding;
    Bytes value;
  };

  [[nodiscard]] ByteView get_login_message(std::size_t login_number) const;
  [[nodiscard]] std::vector<BoundValue> fill_bindings(std::size_t message_index,
                                                      std::span<const Bytes> replies) const;
  void add_chosen_values(std::size_t message_index, ByteView replica_reply);
  void find_bindings(std::size_t message_index, std::span<const Bytes> replies,
                     std::vector<BoundValue>& values);

  ReplayScript script_;
  const Session& login_;
  ValueIndex index_;
  std::size_t script_bytes_;
  std::size_t ambiguous_match_count_ = 0;
  std::size_t remaining_search_bytes_;
};

}  // namespace tocsin::binding
