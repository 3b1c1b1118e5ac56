// Computes the range that a store or a library call is about to write, and compares it with the
// limit of the object in which it starts.
#include <algorithm>

#include "execution_filter/linux/runtime/support.h"

namespace tocsin::runtime {
namespace {

// An unrolled vector loop stores out of order within this distance.
constexpr std::uint64_t kMaxSkipGap = 512;
// Exceeds every object, and cannot wrap when it is added to an address.
constexpr std::uint64_t kMaxLength = std::uint64_t{1} << 48;

// va_list in the System V x86-64 ABI.
struct ArgumentList {
  std::uint32_t general_offset, vector_offset;
  std::uint64_t stack_arguments;
  const void* register_area;
};

struct Overflow {
  std::uint64_t limit = kNoLimit;
  const Hook* hook = nullptr;  // With `step`, it identifies the bug.
  std::uint32_t step = 0;
};

std::uint64_t measure_string(std::uint64_t address, std::uint64_t max_length = kMaxLength) {
  constexpr std::uint64_t kLowBits = 0x0101'0101'0101'0101;
  std::uint64_t length = 0;
  while (length < max_length && access_memory<char>(address + length) != 0) {
    ++length;
    // An aligned word never crosses a page boundary.
    for (; length < max_length && (address + length) % 8 == 0; length += 8) {
      const std::uint64_t word = access_memory(address + length);
      if (((word - kLowBits) & ~word & (kLowBits << 7)) != 0) break;
    }
  }
  return std::min(length, max_length);
}

// Has the service's own libc format the text without storing it.
std::uint64_t measure_format(const Context& context, const Hook& hook) {
  if (runtime_state.vsnprintf_address == 0) return 0;
  alignas(16) std::array<std::uint64_t, kArgumentRegisters.size() + 16> register_area;
  asm volatile(".irp index, 0, 1, 2, 3, 4, 5, 6, 7\n movaps %%xmm\\index, 48+16*\\index(%0)\n .endr"
               :
               : "r"(register_area.data())
               : "memory");
  std::uint32_t next_index = 0;
  for (std::uint32_t index = 0; index < kArgumentRegisters.size(); ++index) {
    register_area[index] = context.registers[kArgumentRegisters[index]];
    if (kArgumentRegisters[index] == hook.write.source) next_index = index + 1;
  }
  ArgumentList arguments{8 * next_index, 48, context.registers[kRsp] + (hook.is_jump ? 8 : 0),
                         register_area.data()};
  if (hook.write.length == WriteLength::FormatList) {
    arguments = *reinterpret_cast<const ArgumentList*>(register_area[next_index]);
  }
  using Function = int (*)(char*, std::size_t, std::uint64_t, ArgumentList*);
  const int length = reinterpret_cast<Function>(runtime_state.vsnprintf_address)(
      nullptr, 0, context.registers[hook.write.source], &arguments);
  asm volatile(".irp index, 0, 1, 2, 3, 4, 5, 6, 7\n movaps 48+16*\\index(%0), %%xmm\\index\n .endr"
               :
               : "r"(register_area.data())
               : "memory");
  return length < 0 ? 0 : length + 1ULL;
}

std::uint64_t count_selected_lanes(const WriteRule& rule) {
  std::array<std::uint64_t, 8> masks;
  asm volatile(".irp index, 0, 1, 2, 3, 4, 5, 6, 7\n kmovq %%k\\index, 8*\\index(%1)\n .endr"
               : "=m"(masks)
               : "r"(masks.data()));
  const std::uint64_t mask = masks[rule.mask_register] << (64 - rule.lane_count);
  return mask == 0 ? 0 : rule.lane_count - __builtin_clzll(mask);
}

std::uint64_t get_element_bytes(const Context& context, const WriteRule& rule) {
  return rule.element_size == kNoRegister ? rule.element_bytes
                                          : context.registers[rule.element_size];
}

std::uint64_t get_counted_bytes(const Context& context, const WriteRule& rule) {
  std::uint64_t length = 0;
  const bool is_unbounded = rule.count == kNoRegister ||
                            __builtin_mul_overflow(context.registers[rule.count],
                                                   get_element_bytes(context, rule), &length);
  return is_unbounded ? kMaxLength : std::min(length, kMaxLength);
}

std::uint64_t measure_write(const Context& context, const Hook& hook, std::uint64_t destination) {
  const WriteRule& rule = hook.write;
  if (rule.length == WriteLength::Fixed) return rule.element_bytes;
  const std::uint64_t source = context.registers[rule.source];
  const std::uint64_t counted_bytes = get_counted_bytes(context, rule);
  switch (rule.length) {
    case WriteLength::Masked:
      return count_selected_lanes(rule) * rule.element_bytes;
    case WriteLength::String:
      return measure_string(source) + 1;
    case WriteLength::Concatenation:
      return measure_string(destination) + measure_string(source, counted_bytes) + 1;
    case WriteLength::Format:
    case WriteLength::FormatList:
      return std::min(measure_format(context, hook), counted_bytes);
    default:
      return counted_bytes;
  }
}

// Whether the fortified function would abort. Given a count, it compares that, except in strncat.
bool exceeds_object_size(const Context& context, const WriteRule& rule, std::uint64_t length) {
  const bool uses_count = rule.count != kNoRegister && rule.length != WriteLength::Concatenation;
  return (uses_count ? get_counted_bytes(context, rule) : length) >
         context.registers[rule.object_size];
}

Overflow find_overflow(const Context& context, const Hook& hook, ThreadRecord& thread,
                       std::uint64_t begin, std::uint64_t end) {
  if ((hook.steps & kLimitToFrame) != 0) {
    const bool is_own_frame = hook.frame.frame_address.base != kNoRegister;
    const ActiveFrame frame = is_own_frame ? locate_frame(context, hook) : thread.frame;
    if (frame.return_slot >= context.registers[kRsp]) {
      const std::uint64_t limit = find_frame_limit(frame, begin, end);
      if (limit != kNoLimit) {
        if (is_own_frame || !call_tracer(Request::ConfirmFrame, *frame.hook, frame.return_slot))
          return {limit, frame.hook, kRecordFrame};
        thread.frame.return_slot = 0;
      }
    }
  }
  if ((hook.steps & kLimitToAllocation) == 0) return {};
  // A write that starts in another allocation, or in none, has no valid byte.
  const bool is_displaced = hook.has_base && leaves_allocation(hook, thread.base_pointer, begin);
  return {is_displaced ? begin : find_allocation_limit(hook, thread, begin, end), &hook,
          kLimitToAllocation};
}

// The length of input is unknown until it arrives. One element past the limit shows an overflow,
// and input that fits is read as if the count were unchanged. Returns the count to use.
std::uint64_t limit_input(const Context& context, const WriteRule& rule, ThreadRecord& thread,
                          std::uint64_t begin, const Overflow& overflow) {
  thread.input_hook = overflow.hook;
  thread.input_step = overflow.step;
  thread.input_stack_pointer = context.registers[kRsp];
  thread.input_limit = overflow.limit;
  thread.input_saved_word = access_memory(overflow.limit);
  thread.input_max_count =
      (std::max(overflow.limit, begin) - begin) / get_element_bytes(context, rule);
  thread.input_length_address = 0;
  return thread.input_max_count + 1;
}

// Limits the first struct iovec that exceeds its object.
void limit_scattered_input(const Context& context, const Hook& hook, ThreadRecord& thread,
                           std::uint64_t entry) {
  constexpr std::uint64_t kVectorOffset = 16, kCountOffset = 24;  // In struct msghdr.
  std::uint64_t entry_count = static_cast<std::uint32_t>(context.registers[hook.write.count]);
  if (hook.write.destination_kind == DestinationKind::MessageHeader) {
    entry_count = access_memory(entry + kCountOffset);
    entry = access_memory(entry + kVectorOffset);
  }
  for (std::uint64_t preceding_bytes = 0; entry_count-- > 0; entry += 16) {
    const std::uint64_t begin = access_memory(entry), length = access_memory(entry + 8);
    if (length == 0) continue;
    const Overflow overflow =
        find_overflow(context, hook, thread, begin, begin + std::min(length, kMaxLength));
    if (overflow.limit != kNoLimit) {
      const std::uint64_t limited_length =
          limit_input(context, hook.write, thread, begin, overflow);
      thread.input_max_count += preceding_bytes;
      access_memory(entry + 8) = limited_length;
      thread.input_length_address = entry + 8;
      thread.input_saved_length = length;
      return;
    }
    preceding_bytes += length;
  }
}

bool continues_skipped_write(const ThreadRecord& thread, std::uint64_t begin) {
  return thread.skip_end != 0 && thread.skip_generation == runtime_state.skip_generation &&
         begin > thread.skip_begin && begin + kMaxSkipGap - thread.skip_end <= 2 * kMaxSkipGap;
}

// A correct snprintf need not be formatted twice.
bool has_safe_format_bound(const Context& context, const Hook& hook, ThreadRecord& thread,
                           std::uint64_t begin) {
  const WriteRule& rule = hook.write;
  return rule.length >= WriteLength::Format && rule.count != kNoRegister &&
         (hook.steps & (kLimitToObjectSize | kMarkData | kMarkEmitted)) == 0 &&
         !continues_skipped_write(thread, begin) &&
         find_overflow(context, hook, thread, begin, begin + get_counted_bytes(context, rule))
                 .limit == kNoLimit;
}

// Leaves the destination and the result as after a copy of nothing.
void complete_skipped_call(Context& context, const WriteRule& rule, std::uint64_t destination,
                           bool is_destination_valid) {
  const bool is_format = rule.length >= WriteLength::Format;
  if (is_destination_valid && (is_format || rule.length == WriteLength::String)) {
    access_memory<char>(destination) = 0;
  }
  context.registers[kRax] = is_format || rule.length == WriteLength::Input ? 0 : destination;
}

}  // namespace

bool check_write(Context& context, const Hook& hook, ThreadRecord& thread) {
  const WriteRule& rule = hook.write;
  const std::uint64_t begin = evaluate_operand(context, rule.destination);
  if (rule.destination_kind != DestinationKind::Buffer) {
    limit_scattered_input(context, hook, thread, begin);
    return false;
  }
  if (has_safe_format_bound(context, hook, thread, begin)) return false;
  const std::uint64_t end = begin + measure_write(context, hook, begin);
  if (begin >= end) return false;
  if (!continues_skipped_write(thread, begin)) {
    const bool would_abort =
        (hook.steps & kLimitToObjectSize) != 0 && exceeds_object_size(context, rule, end - begin);
    const Overflow overflow = would_abort ? Overflow{begin + context.registers[rule.object_size],
                                                     &hook, kLimitToObjectSize}
                                          : find_overflow(context, hook, thread, begin, end);
    if (overflow.limit == kNoLimit) {
      return (hook.steps & (kMarkData | kMarkEmitted)) != 0 && mark_bytes(hook, begin, end);
    }
    if (rule.length == WriteLength::Input && !would_abort) {
      context.registers[rule.count] = limit_input(context, rule, thread, begin, overflow);
      return false;
    }
    if (!call_tracer(Request::ReportHit, *overflow.hook, overflow.step)) return false;
    thread.skip_begin = overflow.limit;
    thread.skip_generation = runtime_state.skip_generation;
  }
  thread.skip_end = end;
  watch_range(end - kMaxSkipGap, end + kMaxSkipGap);
  if (rule.is_call) complete_skipped_call(context, rule, begin, begin < thread.skip_begin);
  return true;
}

void verify_input(Context& context, ThreadRecord& thread) {
  if (thread.input_stack_pointer != context.registers[kRsp]) return;
  thread.input_stack_pointer = 0;
  if (thread.input_length_address != 0)
    access_memory(thread.input_length_address) = thread.input_saved_length;
  const auto count = static_cast<std::int32_t>(context.registers[kRax]);
  if (count > 0 && static_cast<std::uint64_t>(count) > thread.input_max_count &&
      call_tracer(Request::ReportHit, *thread.input_hook, thread.input_step)) {
    access_memory(thread.input_limit) = thread.input_saved_word;
    context.registers[kRax] = 0;
  }
}

}  // namespace tocsin::runtime
