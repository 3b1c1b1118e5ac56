#pragma once

#include <optional>

#include "binding/configuration_values.h"
#include "binding/text_fields.h"

// A placeholder stands for a password in an alert. It is a binding whose source is the replaying
// host's own configuration, and its target holds filler. It discloses the password's length, its
// position in the configuration and 8 bits of its hash.
namespace tocsin::binding {

inline constexpr std::size_t kMaxPlaceholderCount = 32;
inline constexpr std::size_t kMinConfiguredValueBytes = 3;

// A part of one message.
struct MessageRange {
  std::size_t message_index = 0;
  ByteRange range;

  [[nodiscard]] ByteView slice(const Session& messages) const {
    return range.slice(messages[message_index]);
  }
};

// Bytes of a request that repeat a value of the configuration.
struct ConfiguredMatch {
  MessageRange target;
  ConfigurationValue value;
  ValueTransform transform = ValueTransform::Identity;
};

// Rules out, in a few nanoseconds each, most values that find_configured_value cannot find in a
// script. It holds the hashes of all three-byte sequences of the input and of its decodings.
class ValuePrefilter {
 public:
  explicit ValuePrefilter(const Session& messages);
  [[nodiscard]] bool may_contain_value(ByteView value) const;

 private:
  void add_text(ByteView text);

  std::vector<bool> has_sequence_;
};

// Finds the longest value, in any usual encoding, that overlaps `word` and no binding.
[[nodiscard]] std::optional<ConfiguredMatch> find_configured_value(
    const ReplayScript& script, const MessageRange& word,
    std::span<const ConfigurationValue> values);

// Requires a target that overlaps no binding.
void add_placeholder(ReplayScript& script, const ConfiguredMatch& match);
// No host can fill this one. A target that can have no further binding gets only the filler.
void add_empty_placeholder(ReplayScript& script, const MessageRange& target);

[[nodiscard]] bool has_placeholders(const ReplayScript& script);

// Replaces the placeholders by this host's values, and corrects lengths and `location`. Returns
// whether it has found each value with the origin's position and hash.
bool fill_placeholders(ReplayScript& script, InputLocation& location,
                       std::span<const ConfigurationValue> values);

}  // namespace tocsin::binding
