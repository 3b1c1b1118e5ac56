#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "common/bytes.h"

namespace tocsin {

// The first 4 KiB of the service's replies in one session, from which a replay finds its bindings.
// A reply is the output between two inputs. No I/O.
// Beyond max_bytes it keeps the first replies up to 1/4 of that, and the latest up to 1/2.
class ReplyRecord {
 public:
  static constexpr std::size_t kDefaultMaxBytes = std::size_t{16} << 10;

  void add_input(std::size_t byte_count) { input_bytes_ += byte_count; }
  // Returns the bytes that it has kept.
  ByteView add_output(ByteView output, std::size_t max_bytes = kDefaultMaxBytes);
  // Applies max_bytes now, and frees the unused capacity.
  void shrink_to(std::size_t max_bytes);

  // Calls the visitor, in order, with the number of input bytes before each reply, and the reply.
  void visit_replies(const std::function<void(std::uint64_t, ByteView)>& visitor) const;
  [[nodiscard]] std::uint64_t get_input_bytes() const { return input_bytes_; }
  // Includes the replies that it has dropped.
  [[nodiscard]] std::uint64_t get_reply_count() const { return reply_count_; }
  [[nodiscard]] std::size_t get_allocated_bytes() const {
    return replies_.empty() ? 0 : bytes_.capacity() + replies_.capacity() * sizeof(Reply);
  }

 private:
  struct Reply {
    std::uint64_t input_offset : 48;
    std::uint64_t size : 16;
  };

  void erase_middle_replies(std::size_t max_bytes);

  Bytes bytes_;
  std::vector<Reply> replies_;
  std::uint64_t input_bytes_ = 0;
  std::uint64_t reply_count_ = 0;
};

}  // namespace tocsin
