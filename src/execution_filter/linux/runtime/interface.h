#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "sandbox/linux/binary/allocator_layout.h"

// The runtime is the fixed, freestanding code that runs the checks inside a service's process. This
// is what it shares with the tracer. It makes no system call and takes no lock, so it is safe in
// any thread, in a signal handler and under the service's own seccomp policy. What it cannot
// decide, it asks the tracer through a trap.
namespace tocsin::runtime {

// Offsets from the runtime's address; runtime.ld has the same values.
inline constexpr std::uint64_t kRecoveryOffset = 0;  // Abandons a check that has faulted.
inline constexpr std::uint64_t kEntryOffset = 16;
inline constexpr std::uint64_t kStateOffset = 0x4000;

// General registers are numbered as in instruction encodings.
using Register = std::uint8_t;
inline constexpr Register kRax = 0, kRcx = 1, kRdx = 2, kRbx = 3, kRsp = 4, kRbp = 5, kRsi = 6,
                          kRdi = 7, kNoRegister = 16;
inline constexpr std::array<Register, 6> kArgumentRegisters = {kRdi, kRsi, kRdx, kRcx, 8, 9};
inline constexpr std::array<Register, 6> kCalleeSavedRegisters = {kRbx, kRbp, 12, 13, 14, 15};

// What a hook does, in this order.
enum Step : std::uint32_t {
  kVerifyInput = 1U << 0,   // Follows a call with WriteLength::Input.
  kRestoreStack = 1U << 1,  // Follows a call with kSaveStack.
  kRecordFrame = 1U << 2,
  kEnterWriter = 1U << 3,
  kEndSkipping = 1U << 4,
  kVerifyFrame = 1U << 5,
  kFailFrame = 1U << 6,  // The stack protector has found the overflow.
  kSaveStack =
      1U << 7,  // Screening: the call has no WriteRule, so its overflow is undone afterwards.
  kLimitToObjectSize = 1U << 8,
  kLimitToFrame = 1U << 9,
  kLimitToAllocation = 1U << 10,
  kProtectCode = 1U << 11,
  kMarkData = 1U << 12,
  kMarkEmitted = 1U << 13,
  kVerifyTarget = 1U << 14,
  kVerifyCode = 1U << 15,
  kReleaseFrame = 1U << 16,
  kRecordBase = 1U << 17,  // The instruction adds an offset to the pointer for a checked copy.
  kReportEdge = 1U << 18,  // Screening: the tracer sees each new target of this instruction.
};

// base + index * scale + displacement, or the word at that address.
struct Operand {
  std::int64_t displacement = 0;
  Register base = kNoRegister;
  Register index = kNoRegister;
  std::uint8_t scale = 0;
  bool is_indirect = false;
};

struct FrameRule {
  Operand frame_address;  // The address after the return address. No base: the rule is unknown.
  // From the frame address, for kCalleeSavedRegisters; 0 for one that is not saved there.
  std::array<std::int32_t, 6> saved_offsets{};
  // The lowest of the saved words that adjoin the return address. If frame_address is indirect, it
  // counts from the base register.
  std::int32_t first_saved_offset = 0;
};

enum class WriteLength : std::uint8_t {
  Fixed,          // element_bytes.
  Masked,         // Up to the last element that mask_register selects.
  Counted,        // `count` elements.
  Input,          // Up to `count` elements; the call returns their number.
  String,         // `source` and its terminator.
  Concatenation,  // The destination's string, up to `count` bytes of `source`, and a terminator.
  Format,         // The format `source` with the following arguments; at most `count` bytes.
  FormatList,     // Likewise with a va_list.
};

// What WriteRule::destination points to.
enum class DestinationKind : std::uint8_t { Buffer, IoVector, MessageHeader };

// The bytes that one store or library call writes.
struct WriteRule {
  Operand destination;
  WriteLength length = WriteLength::Fixed;
  bool is_call = false;
  std::uint16_t element_bytes = 1;
  std::uint8_t mask_register = 0;
  std::uint8_t lane_count = 0;
  Register count = kNoRegister;
  Register source = kNoRegister;
  Register element_size = kNoRegister;  // Replaces element_bytes, as in fread.
  Register object_size = kNoRegister;   // What the compiler passes to a fortified function.
  DestinationKind destination_kind = DestinationKind::Buffer;
};

struct Hook {
  std::uint32_t steps = 0;
  std::uint32_t function_id = 0;  // Never reused in a process.
  std::uint64_t offset = 0;       // Of the instruction, in its module.
  bool is_jump = false;
  bool is_proven_branch = false;  // A check names this instruction, not only its function.
  bool can_skip_writes = false;
  bool has_canary = false;
  bool may_enter_unmarked_code = false;  // kVerifyCode: the code is older than the hooks.
  FrameRule frame;                       // Known only in a function that has a Frame check.
  WriteRule write;
  Operand target;
  Register addend = kNoRegister;  // kRecordBase: the instruction adds it and `target`.
  bool is_addend_unbiased = false, is_target_unbiased = false;
  bool has_base = false;  // A kRecordBase hook computes write.destination.
};

// The stack that a trampoline and enter_runtime build. At a trap, r15 points to it.
struct Context {
  std::array<std::uint64_t, 17> registers;  // The entry for kNoRegister is 0.
  std::uint64_t flags;
  std::uint64_t return_address;
  std::int64_t hook_distance;  // From return_address to the Hook.
};

// A trap passes the request in rdi, a function_id in rsi, a hook's offset in rdx and a value in
// rcx. The tracer returns 1 in rax to have the instruction skipped.
enum class Request : std::uint8_t {
  ReportHit,   // The value is the Step that failed; kRecordFrame for a write into the frame.
  AdoptFrame,  // The return slot at the value has no record, so it is older than the hooks.
  // A helper is about to limit a write by the frame whose return slot is the value. The tracer
  // returns 1 if an exception, a longjmp or a tail call has left that frame.
  ConfirmFrame,
  VerifyTarget,    // The value is not among the known targets.
  VerifyCode,      // The code at the value has changed. The tracer sets kExecuted.
  DescribeRegion,  // The value is in no Region. The tracer adds one.
  ReportEdge,      // The value is a target that the hook has not had before.
};

// A set-associative table. A key is only ever used by one thread at a time.
template <typename Value, std::size_t SetCount>
struct Table {
  static constexpr std::size_t kWayCount = 8;
  [[nodiscard]] static constexpr std::size_t get_first_index(std::uint64_t key) {
    return (key * 0x9e3779b97f4a7c15 >> 48) * SetCount / 65536 * kWayCount;
  }

  std::array<std::uint64_t, SetCount * kWayCount> keys;  // 0: free.
  std::array<Value, SetCount * kWayCount> values;
};

// What a function found at its entry. The key is the address of its return address.
struct alignas(64) FrameRecord {
  std::uint64_t function_id;
  std::uint64_t return_address;
  std::array<std::uint64_t, 6> saved_registers;
};

// The stack before a call. The key is the stack pointer, at which `words` starts.
struct StackBackup {
  std::uint64_t word_count;
  std::uint64_t first_protected_index, last_protected_index;
  std::array<std::uint64_t, 8192> words;
};

struct ActiveFrame {
  std::uint64_t return_slot;
  std::uint64_t first_saved_slot;
  const Hook* hook;
};

// The key is the thread pointer.
struct alignas(128) ThreadRecord {
  ActiveFrame frame;  // The last one that made a call.
  std::uint64_t allocation_begin, allocation_end, allocation_header;
  std::uint64_t base_pointer;          // From kRecordBase, until the copy.
  std::uint64_t skip_begin, skip_end;  // What has been skipped of an overflow.
  std::uint64_t skip_generation;       // They are void unless this equals State::skip_generation.
  // A call with WriteLength::Input that may overflow.
  const Hook* input_hook;
  std::uint64_t input_stack_pointer, input_max_count, input_limit, input_saved_word, input_step;
  std::uint64_t input_length_address, input_saved_length;  // An iov_len that has been reduced.
};

struct Region {
  std::uint64_t begin, end;
  std::uint64_t first_size_word;  // 0 unless the region is a heap of glibc's allocator.
};

// A chunk that an earlier walk passed.
struct HeapAnchor {
  std::uint64_t size_word, size;
};

// The origin of each byte of a page that a code generator writes. The key is the page's address.
enum ByteMark : std::uint8_t { kData = 1, kEmitted = 2, kExecuted = 4 };
struct MarkedPage {
  std::array<std::uint8_t, 4096> marks;
  std::array<std::uint8_t, 4096> original_bytes;  // What kProtectCode let data replace.
  std::uint64_t verified_entry, verified_version;
};

inline constexpr unsigned kLineShift = 6;

// Lets a later tracer restore the code; see undo_log.h. Its position must not change.
struct UndoLogHeader {
  std::uint64_t magic;
  std::uint64_t offset, size_bytes;  // The offset counts from the State.
};

// Zero is the initial value. Pages that are never touched take no memory.
struct State {
  std::uint64_t vsnprintf_address;
  // No patch is left, so the tracer may be gone. A thread can still be inside a trampoline.
  std::uint64_t is_disabled;
  UndoLogHeader undo_log_header;
  std::array<std::uint64_t, 4> scratch;  // For the arguments of the tracer's injected calls.
  std::uint64_t code_version;            // Counts writes to executed bytes.
  std::uint64_t skip_generation;  // The tracer increments it after a request with a skipped write.
  AllocatorLayout allocator;      // The tracer sets it with a Region.
  std::uint64_t region_count;
  std::array<Region, 512> regions;
  // By (address >> kLineShift) % 65536: a store that starts there may reach a checked frame's limit
  // or continue a skipped write. Never cleared, because a stale entry only costs time.
  std::array<bool, 65536> watched_lines;
  Table<bool, 256> known_targets;
  Table<ThreadRecord, 1024> threads;
  Table<FrameRecord, 4096> frames;
  // Counts the unreleased records that another frame has replaced, by a hash of key and content.
  Table<std::uint32_t, 16384> displaced_frames;
  Table<StackBackup, 4> stack_backups;
  std::array<HeapAnchor, 16384> heap_anchors;
  Table<MarkedPage, 256> marked_pages;
  // The hash of each record whose set in `frames` was full. It is sized for a stack of 8 MiB.
  Table<std::uint64_t, 65536> spilled_frames;
  std::array<char, 2 << 20> undo_log;
};

}  // namespace tocsin::runtime
