#include "trace/system/descriptor_table.h"

#include <sys/syscall.h>

#include "platform/linux/io/borrowed_descriptor.h"
#include "platform/linux/io/descriptor_target.h"
#include "platform/linux/network/service_socket.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxEntryCount = 64;

DescriptorTable::Entry make_entry(FileDescriptor duplicate, const PrivateListener& listener) {
  using Peer = DescriptorTable::Peer;
  if (const auto endpoint = get_bound_endpoint(duplicate.get())) {
    const bool is_client = endpoint->port == listener.port &&
                           get_socket_protocol(duplicate.get()) == listener.protocol;
    if (is_lingering_socket(duplicate.get())) duplicate.reset();
    return {.peer = is_client ? Peer::Client : Peer::Other, .duplicate = std::move(duplicate)};
  }
  const DescriptorTarget target = inspect_descriptor(duplicate.get());
  return {target.is_random_device ? Peer::RandomDevice : Peer::Other,
          target.is_socket ? FileId() : FileId(target.device, target.inode), std::move(duplicate)};
}

}  // namespace

const DescriptorTable::Entry& DescriptorTable::get_entry(int task_id, std::uint64_t descriptor) {
  const std::pair key{static_cast<int>(descriptor), replica_.get_process_id(task_id)};
  if (const auto entry = entries_.find(key); entry != entries_.end()) return entry->second;
  if (entries_.size() == kMaxEntryCount) clear();
  FileDescriptor duplicate = duplicate_task_descriptor(task_id, key.second, key.first);
  if (!duplicate.is_valid()) return unknown_entry_;
  return entries_[key] = make_entry(std::move(duplicate), listener_);
}

void DescriptorTable::remove_closed_entries(const SystemCall& call) {
  if (call.number == SYS_close || is_linger_change(call)) {
    std::erase_if(entries_, [&](const auto& entry) {
      return entry.first.first == static_cast<int>(call.arguments[0]);
    });
  } else if (call.number == SYS_dup2 || call.number == SYS_dup3 || call.number == SYS_close_range) {
    clear();
  }
}

}  // namespace tocsin
