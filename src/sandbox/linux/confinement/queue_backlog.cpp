#include "sandbox/linux/confinement/queue_backlog.h"

#include <fcntl.h>
#include <mqueue.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "platform/linux/io/open_file.h"
#include "platform/linux/process/ptrace_step.h"

namespace tocsin {

bool QueueBacklog::take_message(int queue) {
  const FileDescriptor reader(
      open(fmt::format("/proc/self/fd/{}", queue).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  mq_attr attributes{};
  if (syscall(SYS_mq_getsetattr, reader.get(), nullptr, &attributes) != 0) return false;
  Bytes buffer(attributes.mq_msgsize, '\0');
  unsigned priority = 0;
  const long length =
      syscall(SYS_mq_timedreceive, reader.get(), buffer.data(), buffer.size(), &priority, nullptr);
  if (length >= 0 && total_bytes_ < kMaxBytes) {
    total_bytes_ += sizeof(Message) + length;
    messages_by_inode_[read_file_metadata(queue).inode].push_back(
        {buffer.substr(0, length), priority});
  }
  return length >= 0;
}

void QueueBacklog::deliver_message(std::uint64_t inode, int task_id, const Registers& registers) {
  const auto entry = messages_by_inode_.find(inode);
  if (entry == messages_by_inode_.end() || entry->second.empty()) return;
  const auto& [content, priority] = entry->second.front();
  if (registers.rdx < content.size()) return skip_syscall(task_id, registers, -EMSGSIZE);
  const Bytes priority_bytes(reinterpret_cast<const char*>(&priority), sizeof(priority));
  const bool is_written =
      write_task_memory(task_id, registers.rsi, content) &&
      (registers.r10 == 0 || write_task_memory(task_id, registers.r10, priority_bytes));
  skip_syscall(task_id, registers, is_written ? std::ssize(content) : -EFAULT);
  total_bytes_ -= sizeof(Message) + content.size();
  entry->second.pop_front();
}

}  // namespace tocsin
