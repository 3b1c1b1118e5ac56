#include "supervisor/linux/partial_io_resumer.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <csignal>

#include "platform/clock.h"
#include "platform/files.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/threads.h"
#include "supervisor/linux/timeout_restorer.h"

namespace tocsin {
namespace {

using Transfer = PartialIoResumer::Transfer;

// No call transfers more; see write(2).
constexpr std::uint64_t kMaxTransferBytes = 0x7fff'f000;

std::deque<AddressRange> read_buffer_list(int task_id, std::uint64_t address, std::uint64_t count) {
  const Bytes content =
      read_task_memory(task_id, address, std::min<std::uint64_t>(count, IOV_MAX) * sizeof(iovec));
  std::deque<AddressRange> buffers;
  for (std::size_t offset = 0; offset + sizeof(iovec) <= content.size(); offset += sizeof(iovec)) {
    iovec buffer{};
    std::memcpy(&buffer, content.data() + offset, sizeof(buffer));
    const auto start = reinterpret_cast<std::uint64_t>(buffer.iov_base);
    buffers.push_back({start, start + buffer.iov_len});
  }
  return buffers;
}

std::optional<Transfer> describe_socket_call(int task_id, const Registers& registers) {
  const bool has_header = registers.orig_rax == SYS_sendmsg || registers.orig_rax == SYS_recvmsg;
  const bool is_receive = registers.orig_rax == SYS_recvfrom || registers.orig_rax == SYS_recvmsg;
  const std::uint64_t flags = has_header ? registers.rdx : registers.r10;
  if ((flags & (MSG_DONTWAIT | MSG_PEEK | MSG_OOB | MSG_FASTOPEN)) != 0 ||
      (is_receive && (flags & MSG_WAITALL) == 0)) {
    return std::nullopt;
  }
  Transfer transfer{
      .registers = registers,
      .call = {std::uint64_t(is_receive ? SYS_recvfrom : SYS_sendto), {registers.rdi, 0, 0, flags}},
      .remaining_buffers = {{registers.rsi, registers.rsi + registers.rdx}},
      .is_receive = is_receive};
  if (!has_header) return transfer;
  const auto header = read_task_value<msghdr>(task_id, registers.rsi);
  // Received ancillary data ends a call.
  if (!header || (is_receive && header->msg_controllen != 0)) return std::nullopt;
  transfer.remaining_buffers = read_buffer_list(
      task_id, reinterpret_cast<std::uint64_t>(header->msg_iov), header->msg_iovlen);
  return transfer;
}

std::optional<Transfer> describe_call(int task_id, const Registers& registers) {
  const SystemCall write_call{SYS_write, {registers.rdi}};
  switch (registers.orig_rax) {
    case SYS_write:
      return Transfer{registers, write_call, {{registers.rsi, registers.rsi + registers.rdx}}};
    case SYS_writev:
      return Transfer{registers, write_call,
                      read_buffer_list(task_id, registers.rsi, registers.rdx)};
    case SYS_sendfile:  // The kernel advances the offset.
      return Transfer{
          registers, {SYS_sendfile, get_syscall_arguments(registers)}, {{0, registers.r10}}};
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_recvfrom:
    case SYS_recvmsg:
      return describe_socket_call(task_id, registers);
    default:
      return std::nullopt;
  }
}

// Returns true if bytes remain.
bool record_progress(Transfer& transfer, std::uint64_t byte_count) {
  transfer.transferred_bytes += byte_count;
  for (auto& buffers = transfer.remaining_buffers; !buffers.empty(); buffers.pop_front()) {
    AddressRange& buffer = buffers.front();
    const std::uint64_t step = std::min(byte_count, buffer.end - buffer.start);
    buffer.start += step;
    byte_count -= step;
    if (buffer.start != buffer.end) return transfer.transferred_bytes < kMaxTransferBytes;
  }
  return false;
}

FileDescriptor duplicate_stream(int task_id, const Transfer& transfer) {
  return duplicate_task_descriptor(task_id, read_status_number(task_id, "Tgid"),
                                   static_cast<int>(transfer.registers.rdi));
}

// Another call on a failed stream would consume its error, or raise SIGPIPE.
bool has_failed(int stream, bool is_receive) {
  pollfd entry{stream, 0, 0};
  poll_descriptors({&entry, 1}, Duration::zero());
  return (entry.revents & (is_receive ? POLLERR : POLLERR | POLLHUP)) != 0;
}

bool is_blocking_stream(int stream) {
  int type = 0;
  socklen_t length = sizeof(type);
  getsockopt(stream, SOL_SOCKET, SO_TYPE, &type, &length);
  return (fcntl(stream, F_GETFL) & O_NONBLOCK) == 0 &&
         (type == SOCK_STREAM || S_ISFIFO(read_file_metadata(stream).mode));
}

void write_call(int task_id, Transfer& transfer, Registers registers) {
  const AddressRange& buffer = transfer.remaining_buffers.front();
  const std::uint64_t length =
      std::min(buffer.end - buffer.start, kMaxTransferBytes - transfer.transferred_bytes);
  auto& arguments = transfer.call.arguments;
  if (transfer.call.number == SYS_sendfile) {
    arguments[3] = length;
  } else {
    arguments[1] = buffer.start;
    arguments[2] = length;
  }
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9) =
      std::tuple_cat(arguments);
  registers.rax = transfer.call.number;
  registers.orig_rax = ~0ULL;
  registers.rip -= kSyscallInstruction.size();
  write_registers(task_id, registers);
  transfer.is_rewound = true;
}

// The kernel resumes such a call by itself.
bool is_in_resumed_call(int task_id) {
  constexpr std::array<std::int64_t, 10> kResumedCalls = {
      SYS_clock_nanosleep, SYS_futex,           SYS_nanosleep, SYS_poll,  SYS_ppoll,
      SYS_pselect6,        SYS_restart_syscall, SYS_select,    SYS_wait4, SYS_waitid};
  const std::optional<BlockedSyscall> call = read_blocked_syscall(task_id);
  return call && std::ranges::count(kResumedCalls, call->number) > 0;
}

// The kernel wakes no other thread if the child's creator can take the signal.
bool absorbs_child_signal(int creator_id) {
  return is_in_resumed_call(creator_id) &&
         (read_signal_set(creator_id, "SigBlk") >> (SIGCHLD - 1) & 1) == 0 &&
         read_task_state(creator_id) == 'S';
}

}  // namespace

void prepare_child_signal(const TaskEvent& event, int creator_id) {
  if (!event.is_termination() || !is_thread_of_process(event.task_id, event.task_id)) return;
  const int parent_id = read_status_number(event.task_id, "PPid");
  if (creator_id != 0 && is_thread_of_process(creator_id, parent_id) &&
      absorbs_child_signal(creator_id))
    return;
  const std::set<int> task_ids = list_threads(parent_id);
  if (task_ids.size() < 2 || has_signal_handler(parent_id, SIGCHLD)) return;
  for (const int task_id : task_ids) {
    if (!is_in_resumed_call(task_id)) interrupt_task(task_id);
  }
}

void PartialIoResumer::observe_event(const TaskEvent& event) {
  if (event.is_termination() || event.kind == TaskEventKind::Exec) {
    transfers_.erase(event.task_id);
    if (event.kind == TaskEventKind::Exec) transfers_.erase(event.value);
    return;
  }
  const auto entry = transfers_.find(event.task_id);
  if (entry == transfers_.end()) return begin_transfer(event);
  if (event.kind == TaskEventKind::Syscall) {
    observe_syscall_stop(event.task_id, entry->second);
  } else if (event.kind == TaskEventKind::Signal &&
             has_signal_handler(event.task_id, event.value)) {
    finish_transfer(event.task_id);  // The call returns early, as it does without a tracer.
  }
}

// If the task stops at syscalls, the stop at the call's exit replaces an Interrupted stop.
void PartialIoResumer::begin_transfer(const TaskEvent& event) {
  if (event.kind != TaskEventKind::Signal && event.kind != TaskEventKind::Interrupted &&
      event.kind != TaskEventKind::Syscall) {
    return;
  }
  const auto registers = read_registers(event.task_id);
  if (!registers || static_cast<std::int64_t>(registers->rax) <= 0) return;
  std::optional<Transfer> transfer = describe_call(event.task_id, *registers);
  if (!transfer || !record_progress(*transfer, registers->rax) ||
      (event.kind == TaskEventKind::Signal && has_signal_handler(event.task_id, event.value))) {
    return;
  }
  const FileDescriptor stream = duplicate_stream(event.task_id, *transfer);
  if (!is_blocking_stream(stream.get()) || has_failed(stream.get(), transfer->is_receive)) return;
  if (!select_allowed_call(event.task_id, *transfer, stream.get())) return;
  if (const auto timeout =
          get_socket_timeout(stream.get(), transfer->is_receive ? SO_RCVTIMEO : SO_SNDTIMEO)) {
    transfer->deadline = get_current_time() + *timeout;
  }
  write_call(event.task_id, transfers_[event.task_id] = std::move(*transfer), *registers);
}

bool PartialIoResumer::select_allowed_call(int task_id, Transfer& transfer, int stream) const {
  SystemCall& call = transfer.call;
  const auto is_allowed = [&] {
    return allows_call(task_id, call, transfer.registers.rip - kSyscallInstruction.size());
  };
  if (call.number == transfer.registers.orig_rax || is_allowed()) return true;
  if (transfer.is_receive) {
    call.number = SYS_read;  // It is repeated until the buffers are full.
  } else if (call.number == SYS_sendto) {
    call.number = SYS_write;  // has_failed precedes each call, in place of MSG_NOSIGNAL.
  } else if (S_ISSOCK(read_file_metadata(stream).mode)) {
    call.number = SYS_sendto;
  }
  return is_allowed();
}

void PartialIoResumer::observe_syscall_stop(int task_id, Transfer& transfer) {
  const auto registers = read_registers(task_id);
  if (!registers || std::exchange(transfer.is_rewound, false)) return;
  const bool has_remainder = static_cast<std::int64_t>(registers->rax) > 0
                                 ? record_progress(transfer, registers->rax)
                                 : is_syscall_interrupted(*registers);
  if (!has_remainder || (transfer.deadline && get_current_time() >= *transfer.deadline) ||
      has_failed(duplicate_stream(task_id, transfer).get(), transfer.is_receive)) {
    return finish_transfer(task_id);
  }
  write_call(task_id, transfer, *registers);
}

void PartialIoResumer::finish_transfer(int task_id) {
  const Transfer transfer = std::move(transfers_.extract(task_id).mapped());
  const auto current_registers = read_registers(task_id);
  if (!current_registers) return;
  Registers registers = transfer.registers;
  // Patching may have moved the instruction.
  registers.rip = current_registers->rip + (transfer.is_rewound ? kSyscallInstruction.size() : 0);
  registers.rax = transfer.transferred_bytes;
  registers.orig_rax = ~0ULL;
  write_registers(task_id, registers);
}

}  // namespace tocsin
