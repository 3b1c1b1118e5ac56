#pragma once

#include <vector>

#include "binding/text_fields.h"

// Compares the live service's reply to a request with a replica's reply to the same request. What
// the client chose is equal in both, so what differs is what the server chose.
namespace tocsin::binding {

struct ValuePair {
  ByteRange live;
  ByteRange replica;
  bool is_text = true;
  std::uint16_t label_hash = 0;  // Equal for the values that have one role in a protocol.
  // The two only have the same offset in replies of different shapes, such as a result and an
  // error.
  bool is_uncertain = false;
  // The two differ by as much as the replies' lengths, as a length field does, and so does the
  // index of a member in a list.
  bool may_be_length = false;
};

// Returns at most 64 values, from the first kMaxSearchedReplyBytes.
[[nodiscard]] std::vector<ValuePair> find_chosen_values(ByteView live_reply,
                                                        ByteView replica_reply);

// Returns the text fields that differ and are at corresponding positions.
[[nodiscard]] std::vector<ValuePair> align_fields(ByteView live_text, ByteView replica_text);

// Whether the replies appear to report the same result, apart from values that a server chooses.
// HTTP replies are compared by status, other text by its first fields, and binary data by length.
[[nodiscard]] bool have_same_shape(ByteView live_reply, ByteView replica_reply);

}  // namespace tocsin::binding
