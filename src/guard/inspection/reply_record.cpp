#include "guard/inspection/reply_record.h"

#include "binding/text_fields.h"

namespace tocsin {

ByteView ReplyRecord::add_output(ByteView output, std::size_t max_bytes) {
  if (replies_.empty() || replies_.back().input_offset != input_bytes_) {
    const std::size_t size = std::min(output.size(), binding::kMaxSearchedReplyBytes);
    if (bytes_.size() + size + replies_.size() * sizeof(Reply) > max_bytes)
      erase_middle_replies(max_bytes);
    replies_.push_back({input_bytes_, 0});
    ++reply_count_;
  }
  output = output.substr(0, binding::kMaxSearchedReplyBytes - replies_.back().size);
  bytes_ += output;
  replies_.back().size += output.size();
  return output;
}

void ReplyRecord::shrink_to(std::size_t max_bytes) {
  if (bytes_.size() + replies_.size() * sizeof(Reply) > max_bytes) erase_middle_replies(max_bytes);
  bytes_.shrink_to_fit();
  replies_.shrink_to_fit();
}

void ReplyRecord::erase_middle_replies(std::size_t max_bytes) {
  // Returns the end of the replies that fit, and their size.
  const auto take_replies = [](auto reply, auto end, std::size_t budget_bytes) {
    std::size_t size = 0;
    for (; reply != end && reply->size + sizeof(Reply) <= budget_bytes; ++reply) {
      budget_bytes -= reply->size + sizeof(Reply);
      size += reply->size;
    }
    return std::pair(reply, size);
  };
  const auto [head_end, head_bytes] =
      take_replies(replies_.begin(), replies_.end(), max_bytes / 4 + sizeof(Reply));
  const auto [tail_begin, tail_bytes] =
      take_replies(replies_.rbegin(), std::reverse_iterator(head_end), max_bytes / 2);
  bytes_.erase(head_bytes, bytes_.size() - head_bytes - tail_bytes);
  replies_.erase(head_end, tail_begin.base());
}

void ReplyRecord::visit_replies(const std::function<void(std::uint64_t, ByteView)>& visitor) const {
  std::size_t offset = 0;
  for (const Reply& reply : replies_) {
    visitor(reply.input_offset, ByteView(bytes_).substr(offset, reply.size));
    offset += reply.size;
  }
}

}  // namespace tocsin
