#include "drill/session.h"

namespace tocsin::drill {

Bytes SessionValues::fill_request(Bytes request) const {
  for (const auto& [placeholder, value] : values_) {
    for (std::size_t offset = request.find(placeholder); offset != Bytes::npos;
         offset = request.find(placeholder, offset + value.size())) {
      request.replace(offset, placeholder.size(), value);
    }
  }
  return request;
}

ReplyMatch SessionValues::match_reply(ByteView expected, ByteView reply) {
  while (true) {
    ByteView literal = expected;
    const Variable* next = nullptr;
    for (const Variable& variable : *variables_) {
      if (const std::size_t offset = literal.find(variable.placeholder); offset != Bytes::npos) {
        literal = literal.substr(0, offset);
        next = &variable;
      }
    }
    if (!reply.starts_with(literal))
      return literal.starts_with(reply) ? ReplyMatch::Incomplete : ReplyMatch::Wrong;
    reply.remove_prefix(literal.size());
    if (next == nullptr) return reply.empty() ? ReplyMatch::Expected : ReplyMatch::Wrong;

    const std::size_t value_bytes =
        next->terminator.empty() ? next->placeholder.size() : reply.find(next->terminator);
    if (value_bytes > reply.size()) return ReplyMatch::Incomplete;
    values_[next->placeholder] = reply.substr(0, value_bytes);
    reply.remove_prefix(value_bytes);
    expected.remove_prefix(literal.size() + next->placeholder.size());
  }
}

}  // namespace tocsin::drill
