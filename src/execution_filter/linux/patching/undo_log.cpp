#include "execution_filter/linux/patching/undo_log.h"

#include "execution_filter/linux/patching/trampolines.h"
#include "platform/linux/process/ptrace_injection.h"
#include "platform/linux/process/ptrace_step.h"

namespace tocsin {
namespace {

using runtime::State;

constexpr std::uint64_t kMagic = 0x6f646e752d6e7374;
// Values of State::is_disabled. A thread may still be inside an orphaned runtime, so it is not
// reset for reuse before the next seizure.
constexpr std::uint64_t kReusable = 1;
constexpr std::uint64_t kOrphaned = 2;

// The original bytes follow it.
struct RecordHeader {
  std::uint64_t address, size_bytes;
};

template <typename Value>
Bytes encode_value(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

void restore_windows(int task_id, ByteView log) {
  RecordHeader header{};
  while (log.size() >= sizeof(header)) {
    log.remove_prefix(log.copy(reinterpret_cast<char*>(&header), sizeof(header)));
    const ByteView original = log.substr(0, header.size_bytes);
    log.remove_prefix(original.size());
    // The module may have been unloaded.
    if (is_patched_window(read_task_memory(task_id, header.address, original.size())))
      std::ignore = overwrite_task_memory(task_id, header.address, original);
  }
}

}  // namespace

void write_undo_log(int task_id, std::uint64_t runtime_address,
                    const std::map<std::uint64_t, ByteView>& windows) {
  Bytes log;
  for (const auto& [address, original] : windows) {
    if (log.size() + sizeof(RecordHeader) + original.size() > sizeof(State::undo_log)) break;
    log.append(encode_value(RecordHeader{address, original.size()})).append(original);
  }
  const std::uint64_t state_address = runtime_address + runtime::kStateOffset;
  const runtime::UndoLogHeader header{kMagic, offsetof(State, undo_log), log.size()};
  std::ignore = write_task_memory(task_id, state_address + header.offset, log);
  std::ignore = write_task_memory(task_id, state_address + offsetof(State, undo_log_header),
                                  encode_value(header));
}

void remove_orphaned_patches(int task_id) {
  for (const MemoryMapping& code : read_memory_mappings(task_id)) {
    if (!code.is_executable || code.is_writable || !code.path.empty()) continue;
    const auto header = read_task_value<runtime::UndoLogHeader>(
        task_id, code.end + offsetof(State, undo_log_header));
    if (!header || header->magic != kMagic) continue;
    const std::uint64_t flag_address = code.end + offsetof(State, is_disabled);
    const bool is_active = read_task_word(task_id, flag_address) == 0;
    if (is_active) {
      const std::size_t size_bytes = std::min(header->size_bytes, sizeof(State::undo_log));
      restore_windows(task_id, read_task_memory(task_id, code.end + header->offset, size_bytes));
    }
    std::ignore =
        write_task_memory(task_id, flag_address, encode_value(is_active ? kOrphaned : kReusable));
  }
}

}  // namespace tocsin
