#pragma once

#include <cstdint>
#include <vector>

#include "common/bytes.h"

// Without a replica to compare with, these guess which reply a request repeats: the two then share
// a key. They read only the first kMaxKeyedBytes, and return at most 128 keys.
namespace tocsin::binding {

inline constexpr std::size_t kMaxKeyedBytes = 2048;

// Leaves out what the reply repeats of the client's own earlier_input.
[[nodiscard]] std::vector<std::uint64_t> list_issued_keys(ByteView reply, ByteView earlier_input);
// Binary keys have four bytes, and often match by chance. They follow the keys of words.
[[nodiscard]] std::vector<std::uint64_t> list_repeated_keys(ByteView request,
                                                            bool includes_binary_keys = true);

// Errs towards true, even for a value of one digit or in another encoding.
[[nodiscard]] bool may_repeat_value(ByteView request, ByteView reply);

}  // namespace tocsin::binding
