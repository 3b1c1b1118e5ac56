#pragma once

#include <array>
#include <list>
#include <unordered_map>
#include <vector>

#include "binding/reply_comparison.h"

namespace tocsin::binding {

// The sender of a request. The shorter a value, the likelier it occurs in another client's request
// by chance. So one of 8 bytes is recognised anywhere, a shorter one only from the same client, and
// an ambiguous one only on the same connection.
struct Scope {
  std::uint64_t client_key = 0;
  std::uint64_t connection_id = 0;
};

// Request bytes that repeat a value of the live service.
struct ValueMatch {
  ByteRange range;
  Bytes replica_value;
  // The value is as short as the counts, lengths and type codes that requests have anyway.
  bool is_ambiguous = false;
  std::size_t rank = 0;  // Of overlapping matches, the one with the highest counts.
  // replica_value is `transform` of source_range in the replica's reply number source_index.
  std::size_t source_index = 0;
  ByteRange source_range;
  ValueShape shape;
  ValueTransform transform = ValueTransform::Identity;
  bool has_only_json_escapes = false;  // For ValueTransform::Unescape.
  bool is_uncertain = false;           // As in ValuePair.
};

// The values that the live service has chosen, each with the one that a replica chose instead, in
// every encoding in which a client may repeat them. No I/O; not thread-safe.
// Beyond max_bytes it forgets the least recently repeated values of the label that has the most, so
// a request ID in each reply does not displace the cookies.
class ValueIndex {
 public:
  explicit ValueIndex(std::size_t max_bytes) : max_bytes_(max_bytes) {}
  ValueIndex(ValueIndex&&) = default;
  ValueIndex& operator=(ValueIndex&&) = default;

  // source_index must not decrease from one call to the next.
  void add_value(const Scope& scope, ByteView live_reply, ByteView replica_reply,
                 const ValuePair& value, std::size_t source_index = 0);
  // Returns at most kMaxBindingCount matches, sorted and without overlaps, in linear time.
  [[nodiscard]] std::vector<ValueMatch> find_matches(const Scope& scope, ByteView request);
  // Whether the request repeats a token that was evicted, among about the last 100,000. Reports
  // each eviction once, and none of a value that a later reply has issued again.
  [[nodiscard]] bool take_evicted_tokens(const Scope& scope, ByteView request);
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

 private:
  // The context is equal in both replies, and becomes a part of a match that repeats it: the first
  // or last bytes of two random values can be equal by chance.
  struct Pattern {
    Bytes live;  // These two include the context.
    Bytes replica;
    ByteRange core;               // Of `live`, without the context.
    bool allows_partial = false;  // Adjacent binary values form one pattern.
    bool was_repeated = false;
    ValueMatch source;  // For the whole of `replica`.
    std::vector<std::uint64_t> keys;

    [[nodiscard]] std::size_t count_bytes() const;
    // The core, extended to whole words.
    [[nodiscard]] ByteView get_token() const;
  };
  struct Entry {
    Pattern* pattern = nullptr;
    std::size_t offset = 0;  // Of the key's bytes in Pattern::live.
    bool is_ambiguous = false;
  };

  void add_pattern(const Scope& scope, Pattern new_pattern, bool is_text, std::uint16_t label_hash);
  void add_binary_keys(const Scope& scope, Pattern& pattern);
  void add_key(Pattern& pattern, ByteRange range, std::uint64_t seed, bool is_ambiguous);
  void evict_pattern();
  // These three leave overlaps. The last two append the values that need decoding.
  [[nodiscard]] std::vector<ValueMatch> list_matches(const Scope& scope, ByteView request);
  void add_escaped_matches(const Scope& scope, ByteView request, std::vector<ValueMatch>& matches);
  void add_basic_matches(const Scope& scope, ByteView request, std::vector<ValueMatch>& matches);
  [[nodiscard]] bool may_have_key(std::uint64_t key) const {
    return key_counts_[key >> (64 - kKeyCountBits)] != 0;
  }
  // key_range holds the request's bytes that have the entry's key.
  [[nodiscard]] static std::optional<ValueMatch> match_entry(ByteView request, ByteRange key_range,
                                                             const Entry& entry);

  static constexpr int kKeyCountBits = 18;

  std::size_t max_bytes_;
  std::size_t used_bytes_ = 0;
  std::array<std::list<Pattern>, 32> patterns_by_label_;  // Oldest first.
  std::unordered_multimap<std::uint64_t, Entry> entries_;
  std::vector<std::uint8_t> key_counts_;           // By a key's first bits; spares most look-ups.
  std::vector<std::uint32_t> evicted_token_tags_;  // A hash table of token_keys.h keys.
  bool has_binary_keys_ = false;
  bool has_long_keys_ = false;
  bool has_short_text_keys_ = false;
};

}  // namespace tocsin::binding
