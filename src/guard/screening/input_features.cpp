#include "guard/screening/input_features.h"

#include <algorithm>
#include <bit>
#include <bitset>

namespace tocsin {
namespace {

constexpr std::size_t kMaxHeadBytes = 1536;
constexpr std::size_t kMaxTailBytes = 1024;
constexpr std::size_t kMaxWordBytes = 16;
constexpr std::size_t kMaxFeatureCount = 256;  // Of each kind.
// A binary protocol usually has its opcode among these.
constexpr std::uint32_t kHeaderBytes = 8;
constexpr std::uint32_t kEarlierFrameCount = 3;

// NOLINTNEXTLINE(performance-enum-size): the values are hash seeds.
enum Seed : std::uint32_t { kInput, kHeader, kLine, kWord, kValue, kEarlier, kTrigram };

std::uint8_t get_size_class(std::size_t byte_count) {
  const std::size_t width = std::bit_width(byte_count);
  return static_cast<std::uint8_t>(width < 2 ? width : 2 * width + (byte_count >> (width - 2) & 1));
}

bool is_letter(unsigned char byte) { return (byte | 0x20) >= 'a' && (byte | 0x20) <= 'z'; }
bool is_alphanumeric(unsigned char byte) { return is_letter(byte) || (byte >= '0' && byte <= '9'); }
bool is_printable(unsigned char byte) { return byte >= ' ' && byte <= '~'; }
std::uint32_t fold_case(unsigned char byte) { return is_letter(byte) ? byte | 0x20 : byte; }

std::uint32_t get_first_byte(ByteView text) { return text.empty() ? 0 : fold_case(text.front()); }

template <typename Predicate>
ByteView take_prefix(ByteView text, Predicate predicate) {
  return text.substr(0, std::ranges::find_if_not(text, predicate) - text.begin());
}

std::uint32_t hash_leading_word(ByteView text) {
  std::uint32_t hash = 0;
  for (const char letter : take_prefix(text.substr(0, kMaxWordBytes), is_letter))
    hash = 31 * hash + fold_case(letter);
  return hash;
}

class FeatureCollector {
 public:
  void add_length(std::uint32_t seed, std::uint32_t name_hash, std::size_t byte_count) {
    const InputFeatures::FieldLength length{combine_hashes(seed, name_hash),
                                            get_size_class(byte_count)};
    if (features.lengths.size() < kMaxFeatureCount &&
        mark_new(length.field_hash + length.size_class))
      features.lengths.push_back(length);
  }

  void add_token(std::uint32_t context, std::uint32_t value) {
    add_hash(features.tokens, combine_hashes(context, value));
  }

  void add_text(ByteView text) {
    std::uint32_t window = 0;
    for (const char byte : text.substr(text.size() - std::min(text.size(), kMaxFeatureCount))) {
      window = (window << 8 | fold_case(byte)) & 0xffffff;
      add_hash(features.trigrams, combine_hashes(kTrigram, window));
    }
    while (!text.empty()) {
      const ByteView line = take_prefix(text, is_printable);
      // Shorter runs of printable bytes occur by chance in binary data.
      if (line.size() >= kHeaderBytes || text.substr(line.size()).starts_with('\n')) add_line(line);
      text.remove_prefix(std::min(line.size() + 1, text.size()));
    }
  }

  InputFeatures features;

 private:
  bool mark_new(std::uint32_t hash) {
    const bool is_new = !seen_hashes_[hash % seen_hashes_.size()];
    seen_hashes_[hash % seen_hashes_.size()] = true;
    return is_new;
  }

  void add_hash(std::vector<std::uint32_t>& hashes, std::uint32_t hash) {
    if (hashes.size() < kMaxFeatureCount && mark_new(hash)) hashes.push_back(hash);
  }

  // A line's first word is taken for its command, and any word for the name of what follows it.
  void add_line(ByteView line) {
    const std::uint32_t command = hash_leading_word(line);
    add_length(kLine, command, line.size());
    for (std::uint32_t name = 0; !line.empty();) {
      const ByteView run = take_prefix(line, is_alphanumeric);
      if (run.empty()) add_token(command, fold_case(line.front()));
      line.remove_prefix(std::max<std::size_t>(run.size(), 1));
      if (run.size() < 3) continue;
      if (run.size() > kMaxWordBytes || !std::ranges::all_of(run, is_letter)) {
        add_length(kWord, name, run.size());
        continue;
      }
      name = hash_leading_word(run);
      add_token(command, name);
      const ByteView value = line.substr(std::min(line.find_first_not_of("\"=:> "), line.size()));
      add_length(kValue, name, take_prefix(value, [](char byte) {
                                 return byte != ' ' && byte != '"' && byte != '&' && byte != '<';
                               }).size());
    }
  }

  std::bitset<16384> seen_hashes_;
};

}  // namespace

InputFeatures extract_features(const SessionView& history, bool is_answered, ByteView input) {
  const auto get_offset = [&](std::size_t index) -> std::size_t {
    return index == 0 ? 0 : history.frames[index - 1].end_offset;
  };
  // Moves frame_count back over frames with no reply between them, and returns their bytes.
  std::size_t frame_count = history.frames.size();
  const auto take_request = [&] {
    const std::size_t end_offset = get_offset(frame_count);
    while (frame_count > 0 && !history.frames[--frame_count].is_separate &&
           end_offset - get_offset(frame_count) < kMaxHeadBytes) {
    }
    return history.bytes.substr(get_offset(frame_count), end_offset - get_offset(frame_count));
  };
  const ByteView start = is_answered ? ByteView() : take_request();
  Bytes text(start.substr(0, kMaxHeadBytes));
  const std::size_t head_bytes = std::min(input.size(), kMaxHeadBytes - text.size());
  text += input.substr(0, head_bytes);
  text += input.substr(input.size() - std::min(input.size() - head_bytes, kMaxTailBytes));

  FeatureCollector collector;
  const std::size_t request_bytes = start.size() + input.size();
  const std::uint32_t command = hash_leading_word(text);
  collector.add_length(kInput, 0, request_bytes);
  for (std::uint32_t offset = 0; offset < kHeaderBytes && offset < text.size(); ++offset)
    collector.add_length(kHeader, offset << 8 | fold_case(text[offset]), request_bytes);
  const std::uint32_t kind = combine_hashes(command, get_first_byte(text));
  collector.add_token(kind, std::bit_width(history.total_frame_count));
  collector.add_token(kInput, text.empty() || is_alphanumeric(text.back()) ? 0 : text.back());
  for (std::uint32_t distance = 0; distance < kEarlierFrameCount && frame_count > 0; ++distance) {
    const ByteView request = take_request();
    const std::uint32_t context = combine_hashes(kind + distance, hash_leading_word(request));
    collector.add_token(context, get_size_class(request.size()));
    // The input may only use what an earlier request has stored.
    collector.add_length(kEarlier,
                         distance << 16 | get_first_byte(text) << 8 | get_first_byte(request),
                         request.size());
    for (std::uint32_t offset = 0;
         distance == 0 && offset < kHeaderBytes && offset < request.size(); ++offset)
      collector.add_token(kind + kEarlier, offset << 8 | fold_case(request[offset]));
  }
  collector.add_text(text);
  return std::move(collector.features);
}

}  // namespace tocsin
