#pragma once

#include <deque>
#include <map>

#include "platform/linux/process/ptrace.h"

namespace tocsin {

// The messages that were taken from a replica's full POSIX queues, in case it reads them after all.
class QueueBacklog {
 public:
  // Removes one message from `queue`, which may be write-only. Returns false if there is none.
  // Beyond kMaxBytes the message is discarded.
  [[nodiscard]] bool take_message(int queue);
  // At the Seccomp stop of mq_timedreceive: answers it with the oldest message of `inode`, if any.
  void deliver_message(std::uint64_t inode, int task_id, const Registers& registers);

 private:
  static constexpr std::size_t kMaxBytes = std::size_t{4} << 20;

  struct Message {
    Bytes content;
    unsigned priority = 0;
  };

  std::map<std::uint64_t, std::deque<Message>> messages_by_inode_;
  std::size_t total_bytes_ = 0;
};

}  // namespace tocsin
