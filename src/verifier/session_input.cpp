#include "verifier/session_input.h"

#include <algorithm>

namespace tocsin {

ReplayScript replace_input(ReplayScript script, ByteView input) {
  for (Bytes& message : script.messages)
    input.remove_prefix(input.copy(message.data(), message.size()));
  return script;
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

Filter make_script_filter(const Bug& bug, const ReplayScript& script) {
  Filter filter = make_exact_match_filter(bug.type, bug.code_location, script.messages);
  if (!script.layout.empty()) filter.specific.reset();
  return filter;
}

}  // namespace tocsin
