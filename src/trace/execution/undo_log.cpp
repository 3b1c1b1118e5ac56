#include "trace/execution/undo_log.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

#include "platform/linux/io/borrowed_descriptor.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/network/service_socket.h"

namespace tocsin {
namespace {

// Memory that a call can write: at most element_size bytes, times an argument if count_index is
// set.
struct OutputBuffer {
  std::uint64_t number = 0;
  std::size_t address_index = 0;
  std::size_t element_size = 0;
  std::optional<std::size_t> count_index;
};

// The sockets of a reversible call are IPv4 or IPv6 sockets.
constexpr std::size_t kMaxAddressBytes = 28;

constexpr std::uint64_t kMaxCommittedBytes = std::uint64_t{64} << 20;

// Covers every call that record_call accepts.
constexpr auto kOutputBuffers = std::to_array<OutputBuffer>({
    {SYS_read, 1, 1, 2},
    {SYS_pread64, 1, 1, 2},
    {SYS_recvfrom, 1, 1, 2},
    {SYS_recvfrom, 4, kMaxAddressBytes},
    {SYS_recvfrom, 5, sizeof(socklen_t)},
    {SYS_accept, 1, kMaxAddressBytes},
    {SYS_accept, 2, sizeof(socklen_t)},
    {SYS_accept4, 1, kMaxAddressBytes},
    {SYS_accept4, 2, sizeof(socklen_t)},
    {SYS_getsockname, 1, kMaxAddressBytes},
    {SYS_getsockname, 2, sizeof(socklen_t)},
    {SYS_getpeername, 1, kMaxAddressBytes},
    {SYS_getpeername, 2, sizeof(socklen_t)},
    {SYS_ioctl, 2, sizeof(int)},
    {SYS_epoll_wait, 1, sizeof(epoll_event), 2},
    {SYS_epoll_pwait, 1, sizeof(epoll_event), 2},
    {SYS_poll, 0, sizeof(pollfd), 1},
    {SYS_nanosleep, 1, sizeof(timespec)},
    {SYS_clock_nanosleep, 3, sizeof(timespec)},
    {SYS_clock_gettime, 1, sizeof(timespec)},
    {SYS_getrusage, 1, sizeof(rusage)},
    {SYS_getrandom, 0, 1, 1},
    {SYS_madvise, 0, 1, 1},
    {SYS_fstat, 1, sizeof(struct stat)},
    {SYS_newfstatat, 2, sizeof(struct stat)},
});

bool is_one_of(std::uint64_t value, std::initializer_list<std::uint64_t> values) {
  return std::ranges::find(values, value) != values.end();
}

}  // namespace

UndoLog::UndoLog(const Replica& replica, DescriptorTable& descriptors)
    : checkpoint_(replica.get_checkpoint()), descriptors_(descriptors), replica_(replica) {}

void UndoLog::prepare_call(const Task& task, const SystemCall& call) {
  if (!is_active()) return;
  if (!record_call(task, call)) checkpoint_->invalidate();
  if (is_one_of(call.number, {SYS_openat, SYS_close, SYS_mmap, SYS_munmap})) {
    unsettled_task_ids_.insert(task.id);
  }
}

bool UndoLog::record_call(const Task& task, const SystemCall& call) {
  const auto& arguments = call.arguments;
  switch (call.number) {
    case SYS_getpid:
    case SYS_gettid:
    case SYS_sched_yield:
    case SYS_clock_gettime:
    case SYS_getrusage:
    case SYS_getrandom:
    case SYS_fstat:
    case SYS_newfstatat:
    case SYS_access:
    case SYS_poll:
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
      return true;
    case SYS_futex:
      return is_one_of(arguments[1] & FUTEX_CMD_MASK,
                       {FUTEX_WAIT, FUTEX_WAKE, FUTEX_WAIT_BITSET, FUTEX_WAKE_BITSET});
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return record_epoll_wait(task.id, call);
    case SYS_accept:
    case SYS_accept4:
      return descriptors_.get_entry(task.id, arguments[0]).peer == DescriptorTable::Peer::Client;
    case SYS_openat:
      return (arguments[2] & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY;
    case SYS_read:
    case SYS_recvfrom:
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
      return is_opened(arguments[0]) || record_transfer(task, call);
    case SYS_close:
    case SYS_shutdown:
    case SYS_setsockopt:
    case SYS_getsockname:
    case SYS_getpeername:
    case SYS_pread64:
    case SYS_lseek:
    case SYS_sendmsg:
      return is_opened(arguments[0]) && !is_linger_change(call);
    case SYS_fcntl:
      return is_opened(arguments[0]) &&
             is_one_of(arguments[1], {F_GETFL, F_SETFL, F_GETFD, F_SETFD});
    case SYS_ioctl:
      return is_opened(arguments[0]) && is_one_of(arguments[1], {FIONBIO, FIONREAD});
    case SYS_epoll_ctl:  // Closing a descriptor removes its entry.
      return is_opened(arguments[2]);
    case SYS_brk:
      return arguments[0] == 0 || record_break(arguments[0]);
    case SYS_mmap:
      return (arguments[3] & ~std::uint64_t{MAP_NORESERVE | MAP_FIXED}) ==
                 (MAP_PRIVATE | MAP_ANONYMOUS) &&
             ((arguments[3] & MAP_FIXED) == 0 ||
              is_unused_reservation(task.id, arguments[0], arguments[1]));
    case SYS_madvise:
      return arguments[2] == MADV_DONTNEED && can_discard_range(arguments[0], arguments[1]);
    case SYS_munmap: {
      const auto mapping = mapping_sizes_by_address_.find(arguments[0]);
      return mapping != mapping_sizes_by_address_.end() && mapping->second == arguments[1];
    }
    default:
      return false;
  }
}

// The descriptor is older than the session.
bool UndoLog::record_transfer(const Task& task, const SystemCall& call) {
  const bool is_receive = get_system_call_signature(call.number).is_receive;
  const DescriptorTable::Entry& entry = descriptors_.get_entry(task.id, call.arguments[0]);
  if (entry.peer == DescriptorTable::Peer::Client) {
    return is_receive || is_sent_to_client(task, call);
  }
  if (is_receive) {
    return entry.peer == DescriptorTable::Peer::RandomDevice;
  }
  if (!log_descriptors_.insert(static_cast<int>(call.arguments[0])).second) return true;
  const FileMetadata file = read_file_metadata(entry.duplicate.get());
  if (!S_ISREG(file.mode)) return file.is_same_file(read_file_metadata(Path("/dev/null")));
  const std::optional<std::uint64_t> offset = read_append_offset(entry.duplicate.get());
  if (!offset) return false;
  // Descriptors can share a file, so the earliest size is restored last.
  undo_calls_.insert(undo_calls_.begin(), {{SYS_ftruncate, {call.arguments[0], file.size_bytes}},
                                           {SYS_lseek, {call.arguments[0], *offset, SEEK_SET}}});
  return true;
}

// Receiving an event disables a one-shot entry, and consumes the edge of an edge-triggered one. The
// next session renews only the edges of the service's port.
bool UndoLog::record_epoll_wait(int task_id, const SystemCall& call) {
  if (!checkpoint_->mark_inspected(static_cast<int>(call.arguments[0]))) return true;
  const auto entries =
      list_epoll_entries(descriptors_.get_entry(task_id, call.arguments[0]).duplicate.get());
  return entries && std::ranges::all_of(*entries, [&](const EpollEntry& entry) {
           return (entry.events & EPOLLONESHOT) == 0 &&
                  ((entry.events & EPOLLET) == 0 ||
                   descriptors_.get_entry(task_id, entry.descriptor).peer ==
                       DescriptorTable::Peer::Client);
         });
}

bool UndoLog::is_sent_to_client(const Task& task, const SystemCall& call) const {
  if (call.number != SYS_sendto || (call.arguments[3] & MSG_MORE) != 0) return false;
  const auto destination = decode_socket_address(task.get_memory().load_bytes(
      call.arguments[4], std::min(call.arguments[5], kMaxAddressBytes)));
  return destination && destination->port == replica_.get_client_port();
}

// An allocator may commit a part of the address space that it reserved before the session.
bool UndoLog::is_unused_reservation(int task_id, std::uint64_t address, std::uint64_t size) const {
  const MemoryMapping* mapping = checkpoint_->get_modules()->find_mapping(address);
  return mapping != nullptr && mapping->is_reservation() &&
         size <= std::min(mapping->end - address, kMaxCommittedBytes) &&
         !has_populated_page(task_id, address, round_up_to_page(size));
}

// The checkpoint saves writable pages, and the session's own pages need no saving.
bool UndoLog::can_discard_range(std::uint64_t address, std::uint64_t size) const {
  const auto can_discard_page = [this](std::uint64_t start, std::uint64_t length) {
    const MemoryMapping* mapping = checkpoint_->get_modules()->find_mapping(start);
    const auto is_committed_by = [start](const SystemCall& call) {
      return call.number == SYS_mmap && start - call.arguments[0] < call.arguments[1];
    };
    return length == kPageSize && (mapping == nullptr || mapping->is_writable ||
                                   std::ranges::any_of(undo_calls_, is_committed_by));
  };
  return size <= kMaxCommittedBytes && visit_page_parts(address, size, can_discard_page);
}

bool UndoLog::record_break(std::uint64_t new_break) {
  if (!initial_break_) {
    for (const MemoryMapping& mapping : checkpoint_->get_modules()->get_mappings()) {
      if (mapping.path == "[heap]") initial_break_ = mapping.end;
    }
  }
  has_moved_break_ = true;
  // A lower break discards memory.
  return initial_break_ && new_break >= *initial_break_;
}

void UndoLog::save_outputs(const SystemCall& call) {
  if (!is_active()) return;
  for (const OutputBuffer& buffer : kOutputBuffers) {
    if (buffer.number != call.number) continue;
    const std::uint64_t count =
        buffer.count_index
            ? std::min<std::uint64_t>(call.arguments[*buffer.count_index], UINT32_MAX)
            : 1;
    checkpoint_->save_range(call.arguments[buffer.address_index], buffer.element_size * count);
  }
}

void UndoLog::complete_call(int task_id, const SystemCall& call, std::int64_t result) {
  if (!is_active()) return;
  unsettled_task_ids_.erase(task_id);
  if (result == -EPIPE) checkpoint_->invalidate();  // A blocked SIGPIPE stays pending.
  if (call.number == SYS_close) opened_descriptors_.erase(static_cast<int>(call.arguments[0]));
  if (result < 0) return;
  if (call.number == SYS_accept || call.number == SYS_accept4) {
    opened_descriptors_.insert(static_cast<int>(result));
    has_accepted_connection_ = true;
    // The connection may have inherited SO_LINGER, and then its close could block.
    if (!descriptors_.get_entry(task_id, result).duplicate.is_valid()) checkpoint_->invalidate();
  } else if (call.number == SYS_openat) {
    opened_descriptors_.insert(static_cast<int>(result));
    // Reading a FIFO removes its data.
    if (S_ISFIFO(
            read_file_metadata(descriptors_.get_entry(task_id, result).duplicate.get()).mode)) {
      checkpoint_->invalidate();
    }
  } else if (call.number == SYS_mmap && (call.arguments[3] & MAP_FIXED) != 0) {
    undo_calls_.push_back(
        {SYS_mmap, {call.arguments[0], call.arguments[1], PROT_NONE, call.arguments[3]}});
  } else if (call.number == SYS_mmap) {
    mapping_sizes_by_address_[result] = call.arguments[1];
  } else if (call.number == SYS_munmap) {
    mapping_sizes_by_address_.erase(call.arguments[0]);
  } else if (call.number == SYS_brk && !has_moved_break_) {
    initial_break_ = result;
  }
}

void UndoLog::finish_log(std::set<int> running_task_ids) {
  // A connection that was not accepted stays in the listen queue.
  if (!is_active() || !unsettled_task_ids_.empty() ||
      (replica_.get_spec().protocol == Protocol::Tcp && !has_accepted_connection_)) {
    return;
  }
  std::vector<SystemCall> calls = undo_calls_;
  if (has_moved_break_) calls.push_back({SYS_brk, {*initial_break_}});
  for (const auto& [address, size] : mapping_sizes_by_address_)
    calls.push_back({SYS_munmap, {address, size}});
  for (const std::uint64_t descriptor : opened_descriptors_)
    calls.push_back({SYS_close, {descriptor}});
  checkpoint_->set_undo_plan({std::move(calls), std::move(running_task_ids)});
}

}  // namespace tocsin
