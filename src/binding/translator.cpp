#include "binding/translator.h"

#include <algorithm>
#include <numeric>

#include "binding/substitution.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

constexpr int kMaxScore = 4;
// Each fragment translates these again.
constexpr std::size_t kMaxEarlierBytes = 2048;
constexpr std::size_t kMaxDividedValueBytes = 64;
// A longer number is an ID or a time, and exceeds any length that a session can have.
constexpr std::size_t kMaxQuantityDigitCount = 7;
constexpr std::size_t kMaxIssuedNumberCount = 256;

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

// Two tokens of one kind have the same alphabet, so this is a word of the protocol or of the data.
bool is_misaligned_word(ByteView request, const ValueMatch& match) {
  const auto is_name_byte = [](char byte) {
    return (is_word_byte(byte) && !is_digit(byte)) || byte == '_' || byte == ' ';
  };
  const ByteView value = match.range.slice(request);
  // Both bytes of a binary handle can be digits by chance.
  const bool is_number =
      value.size() > 2 && value.find_first_not_of("+-.0123456789") == ByteView::npos;
  return match.is_uncertain && (is_number || std::ranges::all_of(value, is_name_byte)) &&
         match.replica_value.find('\0') != Bytes::npos;
}

// Stored binary data makes a text protocol's replies look binary. A line end is no part of a token.
bool is_protocol_text(ByteView request, const ValueMatch& match) {
  const ByteView value = match.range.slice(request);
  constexpr std::size_t kMinTokenBytes = 8;
  return value.size() < kMinTokenBytes && value.find("\r\n") != ByteView::npos;
}

// A digit in a binary reply is also indexed as a byte, with its neighbour: " 1" is not in " 130".
bool is_part_of_number(ByteView request, const ValueMatch& match) {
  const ByteView value = match.range.slice(request);
  if (!match.is_ambiguous) return false;
  const auto [byte, replica_byte] = std::ranges::mismatch(value, match.replica_value);
  if (byte == value.end() || replica_byte == match.replica_value.end() || !is_digit(*byte) ||
      !is_digit(*replica_byte))
    return false;
  const std::size_t offset = match.range.begin + (byte - value.begin());
  const ByteRange number = widen_range(request, {offset, offset}, is_digit);
  return number.begin < match.range.begin || match.range.end < number.end;
}

// Returns 0 for a value that is certainly a token.
GuessSet get_guess(ByteView request, const ValueMatch& match) {
  const ByteView value = match.range.slice(request);
  const bool is_short_number = is_decimal(value) && is_decimal(match.replica_value) &&
                               value.size() <= kMaxQuantityDigitCount;
  return match.is_ambiguous || match.is_uncertain || is_short_number
             ? GuessSet{1} << hash_position(request, match.range.begin) % 63
             : 0;
}

// Two decimal values, or else their first differing bytes.
struct NumberPair {
  std::uint64_t live = 0;
  std::uint64_t replica = 0;
  std::optional<std::size_t> byte_offset;

  [[nodiscard]] std::uint64_t get_alignment() const {
    return byte_offset || live == 0 || replica == 0 ? 1 : std::gcd(live, replica);
  }
};

std::optional<NumberPair> parse_numbers(ByteView live_value, ByteView value) {
  if (const auto number = parse_decimal(value), live_number = parse_decimal(live_value);
      number && live_number)
    return {{*live_number, *number}};
  const auto [byte, live_byte] = std::ranges::mismatch(value, live_value);
  if (byte == value.end() || live_byte == live_value.end()) return std::nullopt;
  return {{static_cast<std::uint8_t>(*live_byte), static_cast<std::uint8_t>(*byte),
           byte - value.begin()}};
}

}  // namespace

void Translator::record_issued_number(ByteView live_value, ByteView value) {
  if (value.size() > kMaxQuantityDigitCount) return;
  if (const auto numbers = parse_numbers(live_value, value))
    issued_numbers_.push_back(numbers->replica);
  if (issued_numbers_.size() > kMaxIssuedNumberCount) issued_numbers_.pop_front();
}

bool Translator::is_issued(std::uint64_t number) const {
  return std::ranges::find(issued_numbers_, number) != issued_numbers_.end();
}

// As a quantity the result should act like the replica's value, and as a handle be invalid. A large
// quantity is the likelier cause of a failure, so it changes least. Handles just above a small one
// are often valid too, and so is any that the replica has issued.
Bytes Translator::shift_value(ByteView live_value, Bytes value, const Guesses& guesses) const {
  const std::optional<NumberPair> numbers = parse_numbers(live_value, value);
  if (!numbers) return value;
  const auto [live_number, number, byte_offset] = *numbers;
  const std::uint64_t step = guesses.keeps_alignment ? numbers->get_alignment() : 1;
  std::uint64_t result = number > live_number
                             ? number - step
                             : number + ((live_number - number) / step + 1) / 2 * step;
  if (is_issued(result) || (guesses.keeps_alignment && result == live_number)) {
    // A service may refuse a quantity above `number`, so those down to live_number come first.
    std::uint64_t unused = result;
    while (unused > live_number && is_issued(unused)) unused -= step;
    if (unused <= live_number) unused = std::max(result, number) + step;
    while (is_issued(unused)) unused += step;
    if (!byte_offset || unused <= UINT8_MAX) result = unused;
  }
  if (!byte_offset) return std::to_string(result);
  value[*byte_offset] = static_cast<char>(result);
  return value;
}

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
    // A translated length prefix would cost the replica the framing of the connection.
    if (value.may_be_length) continue;
    index_.add_value(scope, live_reply, replica_reply, value, reply_count_);
    record_issued_number(value.live.slice(live_reply), value.replica.slice(replica_reply));
  }
  ++reply_count_;
}

std::optional<Bytes> Translator::translate_request(const Scope& scope, ByteView request,
                                                   Guesses* guesses) {
  Guesses default_guesses;
  if (guesses == nullptr) guesses = &default_guesses;
  std::vector<Substitution> substitutions;
  std::vector<Trial> trials;
  std::vector<ValueMatch> matches = index_.find_matches(scope, request);
  std::erase_if(matches, [&](const ValueMatch& match) {
    return is_misaligned_word(request, match) || is_part_of_number(request, match) ||
           is_protocol_text(request, match);
  });
  for (ValueMatch& match : matches) {
    const GuessSet guess = get_guess(request, match);
    if ((guess & guesses->literal) != 0) continue;
    if (match.is_ambiguous) {
      const std::size_t hash = hash_position(request, match.range.begin) % scores_.size();
      trials.push_back({scope.connection_id, hash,
                        scores_[hash] > (is_common_number(match.range.slice(request)) ? 0 : -1)});
      if (!trials.back().was_replaced) continue;
    }
    guesses->applied |= guess;
    const ByteView live_value = match.range.slice(request);
    if (guess != 0) {
      const NumberPair numbers =
          parse_numbers(live_value, match.replica_value).value_or(NumberPair());
      if (numbers.get_alignment() > 1) guesses->aligned |= guess;
    }
    if ((guess & guesses->shifted) != 0)
      match.replica_value = shift_value(live_value, match.replica_value, *guesses);
    substitutions.push_back({match.range, std::move(match.replica_value)});
  }
  // Positions that always occur together can get different scores only if they take turns.
  // A run with other guesses shows nothing about the default ones.
  if (!trials.empty() && (guesses->literal | guesses->shifted) == 0) {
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
                                                            ByteView lookahead, Guesses* guesses) {
  if (std::exchange(has_reply_, false) &&
      !translator.is_value_divided(scope, earlier_input_, fragment))
    end_request();
  const Bytes input = Bytes(earlier_input_).append(fragment).append(lookahead);
  Bytes output = translator.translate_request(scope, input, guesses).value_or(input);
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
