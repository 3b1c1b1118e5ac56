#include "verifier/session_input.h"

#include <algorithm>

namespace tocsin {

Session split_input(ByteView input, const Session& layout) {
  Session session;
  for (const Bytes& message : layout) {
    session.emplace_back(input.substr(0, message.size()));
    input.remove_prefix(message.size());
  }
  return session;
}

InputRange to_input_range(const Session& session, const InputLocation& location) {
  std::size_t begin = location.offset;
  for (std::size_t index = 0; index < location.message_index; ++index) {
    begin += session[index].size();
  }
  return {begin, begin + location.length};
}

InputLocation to_input_location(const Session& session, const InputRange& range) {
  InputLocation location{.offset = static_cast<std::uint32_t>(range.begin),
                         .length = static_cast<std::uint32_t>(range.end - range.begin)};
  while (location.length > 0 && location.offset >= session[location.message_index].size()) {
    location.offset -= session[location.message_index++].size();
  }
  return location;
}

std::size_t count_overlapping_bytes(const InputRange& left, const InputRange& right) {
  const std::size_t begin = std::max(left.begin, right.begin);
  return std::max(begin, std::min(left.end, right.end)) - begin;
}

}  // namespace tocsin
