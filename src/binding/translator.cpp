#include "binding/translator.h"

#include <algorithm>

#include "binding/substitution.h"

namespace tocsin::binding {
namespace {

constexpr int kMaxScore = 4;
// Each fragment translates these again.
constexpr std::size_t kMaxEarlierBytes = 2048;
constexpr std::size_t kMaxDividedValueBytes = 64;

// The offset in binary data, and the preceding bytes in text.
std::size_t hash_position(ByteView request, std::size_t offset) {
  if (has_binary_header(request)) return offset;
  const std::size_t length = std::min<std::size_t>(offset, 4);
  return std::hash<ByteView>()(request.substr(offset - length, length));
}

bool is_common_number(ByteView value) {
  return std::ranges::all_of(value, is_word_byte)
             ? value.size() <= 2
             : std::ssize(value) - std::ranges::count(value, '\0') <= 1;
}

}  // namespace

void Translator::add_replies(const Scope& scope, ByteView live_reply, ByteView replica_reply) {
  std::optional<Trial>& trial = trials_[scope.connection_id % trials_.size()];
  if (trial && trial->connection_id == scope.connection_id) {
    std::int8_t& score = scores_[trial->position_hash];
    const bool favours_replacing =
        have_same_shape(live_reply, replica_reply) == trial->was_replaced;
    score = static_cast<std::int8_t>(
        std::clamp(score + (favours_replacing ? 1 : -1), -kMaxScore, kMaxScore));
    trial.reset();
  }
  for (const ValuePair& value : find_chosen_values(live_reply, replica_reply)) {
    index_.add_value(scope, live_reply, replica_reply, value, reply_count_);
  }
  ++reply_count_;
}

std::optional<Bytes> Translator::translate_request(const Scope& scope, ByteView request) {
  std::vector<Substitution> substitutions;
  std::vector<Trial> trials;
  for (ValueMatch& match : index_.find_matches(scope, request)) {
    if (match.is_ambiguous) {
      const std::size_t hash = hash_position(request, match.range.begin) % scores_.size();
      trials.push_back({scope.connection_id, hash,
                        scores_[hash] > (is_common_number(match.range.slice(request)) ? 0 : -1)});
      if (!trials.back().was_replaced) continue;
    }
    substitutions.push_back({match.range, std::move(match.replica_value)});
  }
  // Positions that always occur together can get different scores only if they take turns.
  if (!trials.empty()) {
    trials_[scope.connection_id % trials_.size()] = trials[trial_count_++ % trials.size()];
  }
  if (substitutions.empty()) return std::nullopt;
  return apply_substitutions(request, substitutions);
}

bool Translator::is_value_divided(const Scope& scope, ByteView first, ByteView second) {
  if (index_.get_used_bytes() == 0 || first.empty()) return false;
  first.remove_prefix(first.size() - std::min(first.size(), kMaxDividedValueBytes));
  const Bytes input = Bytes(first).append(second.substr(0, kMaxDividedValueBytes));
  return std::ranges::any_of(index_.find_matches(scope, input), [&](const ValueMatch& match) {
    return !match.is_ambiguous && match.range.begin < first.size() &&
           first.size() < match.range.end;
  });
}

void FragmentTranslator::end_request() {
  earlier_input_.clear();
  earlier_output_.clear();
}

std::optional<Bytes> FragmentTranslator::translate_fragment(Translator& translator,
                                                            const Scope& scope, ByteView fragment,
                                                            ByteView lookahead) {
  if (std::exchange(has_reply_, false) &&
      !translator.is_value_divided(scope, earlier_input_, fragment))
    end_request();
  const Bytes input = Bytes(earlier_input_).append(fragment).append(lookahead);
  Bytes output = translator.translate_request(scope, input).value_or(input);
  if (!output.starts_with(earlier_output_)) {
    end_request();
    return std::nullopt;
  }
  output.erase(0, earlier_output_.size());
  output.resize(output.size() - std::min(output.size(), lookahead.size()));
  if (lookahead.empty() && input.size() > kMaxEarlierBytes) {
    end_request();
  } else {
    earlier_input_ += fragment;
    earlier_output_ += output;
  }
  return output;
}

}  // namespace tocsin::binding
