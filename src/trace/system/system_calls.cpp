#include "trace/system/system_calls.h"

#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

#include "sandbox/linux/replay/call_analysis.h"

namespace tocsin {
namespace {

using Role = BufferArgument::Role;

std::uint64_t get_buffer_size(const BufferArgument& buffer, const SystemCall& call,
                              std::uint64_t result) {
  if (buffer.count_index == BufferArgument::kSingle) return buffer.element_size;
  const bool is_result = buffer.count_index == BufferArgument::kResult;
  return buffer.header_size +
         buffer.element_size * (is_result ? result : call.arguments[buffer.count_index]);
}

// Requests of terminals and sockets are older than the encoding of a size.
std::uint64_t get_ioctl_input_size(std::uint32_t request) {
  constexpr std::uint64_t kMaxLegacyBytes = 64;
  switch (request) {
    case FIONREAD:
    case FIOCLEX:
    case FIONCLEX:
    case TCGETS:
    case TIOCGWINSZ:
    case TIOCOUTQ:
      return 0;
    case FIONBIO:
    case FIOASYNC:
      return sizeof(int);
    default:
      if (_IOC_DIR(request) == _IOC_NONE) return kMaxLegacyBytes;
      return (_IOC_DIR(request) & _IOC_WRITE) != 0 ? _IOC_SIZE(request) : 0;
  }
}

// Returns the address and size of each input that no SystemCallSignature can describe.
std::vector<std::pair<std::uint64_t, std::uint64_t>> list_nested_inputs(AddressSpace& memory,
                                                                        const SystemCall& call) {
  if (call.number == SYS_ioctl)
    return {{call.arguments[2], get_ioctl_input_size(call.arguments[1])}};
  std::uint64_t count = call.number == SYS_sendmsg ? 1 : 0;
  if (call.number == SYS_sendmmsg) count = std::min<std::uint32_t>(call.arguments[2], IOV_MAX);
  std::vector<std::pair<std::uint64_t, std::uint64_t>> inputs;
  for (std::uint64_t header = call.arguments[1]; count-- > 0; header += sizeof(mmsghdr)) {
    const auto load_field = [&](std::size_t offset) { return memory.load_word(header + offset); };
    inputs.emplace_back(load_field(offsetof(msghdr, msg_name)),
                        static_cast<socklen_t>(load_field(offsetof(msghdr, msg_namelen))));
    inputs.emplace_back(load_field(offsetof(msghdr, msg_control)),
                        load_field(offsetof(msghdr, msg_controllen)));
  }
  return inputs;
}

// glibc's malloc draws a key with which free detects double frees. Comparisons with it have the
// same outcome in practically every run.
bool is_allocator_key_request(const Task& task, const SystemCall& call) {
  return call.number == SYS_getrandom && call.arguments[1] == sizeof(std::uint64_t) &&
         call.arguments[2] == GRND_NONBLOCK && task.call_stack.is_called_from_runtime_library();
}

void discard_range(Process& process, std::uint64_t start, std::uint64_t size,
                   MappingChange change) {
  process.memory.note_native_write(start, size);
  process.invalidate_mappings(start, size, change);
}

MappingChange describe_change(bool is_private_data, std::uint64_t protection) {
  if (!is_private_data || (protection & ~std::uint64_t{PROT_READ | PROT_WRITE}) != 0) {
    return MappingChange::Unknown;
  }
  return (protection & PROT_WRITE) != 0 ? MappingChange::WritableData
                                        : MappingChange::UnwritableData;
}

bool is_private_data(AddressSpace& memory, std::uint64_t address, std::uint64_t size) {
  const MemoryMapping* mapping = memory.get_modules().find_mapping(address);
  return mapping != nullptr && address + size <= mapping->end && mapping->path.empty() &&
         !mapping->is_shared;
}

void move_heap_end(Process& process, std::uint64_t end) {
  const std::uint64_t old_end = std::exchange(process.heap_end, end);
  if (old_end == 0) return;
  discard_range(process, std::min(end, old_end), std::max(end, old_end) - std::min(end, old_end),
                end > old_end ? MappingChange::WritableData : MappingChange::Unmapped);
}

void update_mappings(Process& process, const SystemCall& call, std::uint64_t result) {
  const std::uint64_t address = call.arguments[0];
  const std::uint64_t size = round_up_to_page(call.arguments[1]);
  const bool is_executable = (call.arguments[2] & PROT_EXEC) != 0;
  switch (call.number) {
    case SYS_mmap:
      process.has_created_code |= is_executable;
      return discard_range(
          process, result, size,
          describe_change((call.arguments[3] & (MAP_TYPE | MAP_ANONYMOUS | MAP_HUGETLB)) ==
                              (MAP_PRIVATE | MAP_ANONYMOUS),
                          call.arguments[2]));
    case SYS_brk:
      return move_heap_end(process, round_up_to_page(result));
    case SYS_munmap:
      return discard_range(process, address, size, MappingChange::Unmapped);
    case SYS_mprotect:
    case SYS_pkey_mprotect:
      process.has_created_code |= is_executable;
      return process.invalidate_mappings(
          address, size,
          describe_change(is_private_data(process.memory, address, size), call.arguments[2]));
    case SYS_madvise:
      if (call.arguments[2] == MADV_DONTNEED) process.memory.note_native_write(address, size);
      return;
    case SYS_mremap: {
      const std::uint64_t new_size = round_up_to_page(call.arguments[2]);
      process.memory.move_pages(address, result, std::min(size, new_size));
      process.invalidate_mappings(address, size);
      return process.invalidate_mappings(result, new_size);
    }
    default:
      return;
  }
}

}  // namespace

SystemCall SystemCalls::prepare_call(Task& task) {
  SystemCall call{task.registers.get_word(kRaxOffset)};
  const SystemCallSignature& signature = get_system_call_signature(call.number);
  std::vector<Value> arguments{state_.values.load(task.registers.at(kRaxOffset), 64)};
  for (std::size_t index = 0; index < signature.argument_count; ++index) {
    arguments.push_back(state_.values.load(task.registers.at(kSyscallArgumentOffsets[index]), 64));
    call.arguments[index] = arguments.back().bits;
  }
  state_.pin_input_values(arguments);

  AddressSpace& memory = task.get_memory();
  for (const BufferArgument& buffer : signature.buffers) {
    const std::uint64_t address = call.arguments[buffer.address_index];
    if (buffer.role == Role::Path) {
      state_.pin_input_values(state_.load_string(memory, address, PATH_MAX));
    } else if (buffer.role == Role::Input) {
      const std::uint64_t size = std::min(get_buffer_size(buffer, call, 0), kPageSize);
      state_.pin_input_values(state_.load_bytes(memory, address, size));
    }
  }
  for (const auto& [address, size] : list_nested_inputs(memory, call)) {
    if (address != 0)
      state_.pin_input_values(state_.load_bytes(memory, address, std::min(size, kPageSize)));
  }
  if (call.number == SYS_execve || call.number == SYS_execveat) record_exec(task, call);
  descriptors_.remove_closed_entries(call);
  return call;
}

ProxyOutcome SystemCalls::proxy_call(Task& task, const SystemCall& call, InputSource& input) {
  while (const auto blocking_call = proxy_.find_blocking_call(task, call)) {
    const InputStep step = input.advance_input(*blocking_call);
    if (step == InputStep::ReplayEnded) return ProxyOutcome::ReplayEnded;
    if (step == InputStep::NotDue) return ProxyOutcome::NeedsTracee;
  }
  const std::optional<std::int64_t> result = proxy_.run_call(state_, task, call);
  if (!result) return ProxyOutcome::NeedsTracee;
  const std::uint64_t next_address =
      task.registers.get_word(kRipOffset) + kSyscallInstruction.size();
  task.registers.set_word(kRipOffset, next_address);
  task.registers.set_word(kRcxOffset, next_address);
  complete_call(task, call, *result);
  return ProxyOutcome::Completed;
}

void SystemCalls::complete_call(Task& task, const SystemCall& call, std::int64_t result) {
  const bool is_time = call.number == SYS_time || call.number == SYS_times;
  ValueBuilder::store(task.registers.at(kRaxOffset),
                      {static_cast<std::uint64_t>(result),
                       is_time ? kNondeterministicSymbol : kConcreteSymbol, 64});
  task.registers.set_word(kR11Offset, task.registers.get_flags());
  descriptors_.remove_closed_entries(call);
  if (result < 0) return;

  const SystemCallSignature& signature = get_system_call_signature(call.number);
  for (const BufferArgument& buffer : signature.buffers) {
    const std::uint64_t address = call.arguments[buffer.address_index];
    const std::uint64_t size = get_buffer_size(buffer, call, result);
    if (buffer.role == Role::Output || is_allocator_key_request(task, call)) {
      task.get_memory().note_native_write(address, size);
    } else if (buffer.role == Role::Nondeterministic && address != 0) {
      task.get_memory().mark_nondeterministic(address, size);
    }
  }
  if (signature.layout != TransferLayout::None) {
    transfers_.complete_transfer(task, call, result);
  } else {
    transfers_.complete_indirect_read(task, call);
  }
  update_mappings(*task.process, call, result);
  reject_unobservable_input(task, call);
}

void SystemCalls::reject_unobservable_input(const Task& task, const SystemCall& call) {
  if (call.number == SYS_io_uring_enter || call.number == SYS_io_submit ||
      (call.number == SYS_splice &&
       descriptors_.get_entry(task.id, call.arguments[0]).peer == DescriptorTable::Peer::Client)) {
    state_.end_trace(TraceEnd::Unsupported,
                     fmt::format("syscall_number={} (io_uring, AIO or splice) can move client "
                                 "bytes without a read",
                                 call.number));
  }
}

TracedBytes SystemCalls::read_exec_string(AddressSpace& memory, std::uint64_t address,
                                          std::size_t max_size) {
  std::vector<Value> bytes = state_.load_string(memory, address, max_size);
  transfers_.note_exported_bytes(bytes);
  exec_byte_count_ += bytes.size();
  if (!bytes.empty() && bytes.back().bits == 0) {
    state_.path.pin_value(bytes.back());
    bytes.pop_back();
  }
  TracedBytes string(bytes.size());
  std::transform(bytes.begin(), bytes.end(), string.begin(), describe_byte);
  return string;
}

std::vector<TracedBytes> SystemCalls::read_exec_strings(AddressSpace& memory,
                                                        std::uint64_t array_address) {
  std::vector<TracedBytes> strings;
  for (std::size_t total_size = 0; total_size < kMaxExecArgumentBytes; array_address += 8) {
    state_.pin_input_values(state_.load_bytes(memory, array_address, 8));
    const std::uint64_t address = memory.load_word(array_address);
    if (address == 0) break;
    strings.push_back(read_exec_string(memory, address, kMaxExecArgumentBytes - total_size));
    total_size += strings.back().size() + 1;
  }
  return strings;
}

void SystemCalls::record_exec(Task& task, const SystemCall& call) {
  AddressSpace& memory = task.get_memory();
  const auto addresses = std::span(call.arguments).subspan(call.number == SYS_execve ? 0 : 1);
  TracedExec exec{read_exec_string(memory, addresses[0], PATH_MAX),
                  read_exec_strings(memory, addresses[1])};
  read_exec_strings(memory, addresses[2]);  // The environment is exported, but not recorded.
  exec.base_directory =
      read_base_directory(task.id, {.rdi = call.arguments[0]}, call.number == SYS_execveat);
  Trace& trace = state_.trace;
  exec.code_location = describe_location(trace, state_.point.get_context().caller);
  exec.condition_count = trace.conditions.size();
  const TracedExec& recorded = trace.exec_calls.emplace_back(std::move(exec));
  if (state_.options.is_exec_violation && state_.options.is_exec_violation(trace, recorded)) {
    state_.report_violation(
        {.type = ViolationType::FunctionArgument, .code_location = recorded.code_location});
  }
  state_.enforce_limit("expression_count", exec_byte_count_, state_.options.max_expression_count);
}

}  // namespace tocsin
