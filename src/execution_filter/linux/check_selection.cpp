#include "execution_filter/linux/check_selection.h"

#include <algorithm>
#include <span>

#include "execution_filter/linux/code/function_code.h"
#include "execution_filter/linux/code/library_copies.h"

namespace tocsin {
namespace {

using Frames = std::span<const CallFrame>;

constexpr std::size_t kMaxLibraryFrameCount = 3;
constexpr std::size_t kMaxWriterCount = 24;
constexpr std::size_t kMaxPointerCallerCount = 16;
// A helper that runs commands, and its caller.
constexpr std::size_t kCriticalCallerCount = 2;
// A static executable does not show where libc ends. These frames precede the service's own.
constexpr std::size_t kStaticSpawnFrameCount = 3;
constexpr std::size_t kStaticReportFrameCount = 3;

std::size_t find_service_frame(Frames frames) {
  return std::ranges::find(frames, false, &CallFrame::is_runtime_library) - frames.begin();
}

// Whether the function at `offset` is an entry of libc's allocator, or is called by one.
bool is_allocator_function(const ModuleImage& image, std::uint64_t offset) {
  const std::uint64_t begin = image.get_frame_table().find_function(offset).first;
  for (const char* const name :
       {"malloc", "calloc", "realloc", "free", "memalign", "malloc_trim"}) {
    const std::optional<std::uint64_t> entry = image.find_export(name);
    if (!entry) continue;
    const CodeFragment code = decode_fragment(image, *entry).value_or(CodeFragment());
    if (entry == begin || std::ranges::count(code, begin, &Instruction::direct_target) > 0)
      return true;
  }
  return false;
}

// Returns the global from which the pointer call at `index` takes its target.
std::optional<std::uint64_t> find_called_global(const CodeFragment& code, std::size_t index) {
  const runtime::Operand& target = *code[index].indirect_target;
  if (target.is_indirect) return code[index].relative_reference;
  const Instruction* const load = find_last_assignment(code, index, target.base);
  return load != nullptr && load->load ? load->relative_reference : std::nullopt;
}

// Maps the offset of each call through a global to that global, for the fragment at `offset`.
std::map<std::uint64_t, std::uint64_t> list_global_calls(const ModuleImage& image,
                                                         std::uint64_t offset) {
  std::map<std::uint64_t, std::uint64_t> calls;
  const CodeFragment code = decode_fragment(image, offset).value_or(CodeFragment());
  for (std::size_t index = 0; index < code.size(); ++index) {
    if (!is_pointer_call(image, code[index])) continue;
    if (const auto global = find_called_global(code, index)) calls[code[index].offset] = *global;
  }
  return calls;
}

class CheckSelector {
 public:
  CheckSelector(const Violation& violation, BuildImages& images)
      : violation_(violation), images_(images) {}

  Result<std::vector<ExecutionCheck>> select_checks() {
    TOCSIN_RETURN_IF_ERROR(add_checks());
    return std::move(checks_);
  }

 private:
  Result<> add_checks() {
    if (violation_.type == ViolationType::FunctionArgument) return add_critical_call();
    if (const auto& write = violation_.write) {
      if (write->slot.kind == SlotKind::HeapBoundary) return add_heap_overflow(write->call_stack);
      if (write->slot.kind != SlotKind::CodePointer) return add_stack_overflow(*write);
    }
    if (violation_.type == ViolationType::BufferOverflow) return add_reported_overflow();
    if (violation_.branch_kind == BranchKind::Return) return add_frame(violation_.branch);
    TOCSIN_RETURN_IF_ERROR(add_check(CheckKind::Transfer, violation_.branch));
    if (violation_.type != ViolationType::CodeExecution) return add_global_pointer_calls();
    if (!violation_.write) return {};
    TOCSIN_RETURN_IF_ERROR(add_check(CheckKind::CodeEntry, violation_.branch));
    const Frames frames = violation_.write->call_stack;
    return add_check(CheckKind::CodeData, find_instruction(frames, find_service_frame(frames)));
  }

  // Other functions may call the global pointer that the violation has replaced.
  Result<> add_global_pointer_calls() {
    const auto& [module, branch_offset] = violation_.branch;
    const ModuleImage& image = *images_.find_module(module);
    const std::uint64_t pointer = list_global_calls(image, branch_offset)[branch_offset];
    if (pointer == 0) return {};
    for (const std::uint64_t field : image.list_displacements({pointer, pointer + 1})) {
      for (const auto& [offset, global] : list_global_calls(image, field)) {
        if (global == pointer && checks_.size() < kMaxPointerCallerCount &&
            decode_function(image, offset))
          TOCSIN_RETURN_IF_ERROR(add_check(CheckKind::Transfer, {module, offset}));
      }
    }
    return {};
  }

  Result<> add_check(CheckKind kind, const CodeAddress& location) {
    const ModuleImage* const image = images_.find_module(location.module);
    if (image == nullptr && location.is_known())
      return make_error("the build has no file named {}", location.module);
    if (image == nullptr || image->get_frame_table().find_function(location.offset).second == 0) {
      return make_error("the {} check needs a function with call frame information, and has {}",
                        to_string(kind), to_string(location));
    }
    const auto is_equivalent = [&](const ExecutionCheck& check) {
      return check.kind == kind && check.code_hash == hash_function_code(*image, location.offset);
    };
    if (std::ranges::none_of(checks_, is_equivalent)) {
      checks_.push_back({kind, location, hash_function_code(*image, location.offset)});
    }
    return {};
  }

  // Returns the call or store that a frame is running. The frame's address follows it, unless it is
  // an unfinished `rep` instruction.
  CodeAddress find_instruction(Frames frames, std::size_t index) {
    if (index >= frames.size()) return {};
    CodeAddress location = frames[index].address;
    const ModuleImage* const image = images_.find_module(location.module);
    if (image == nullptr) return location;
    const std::uint64_t frame_offset = location.offset;
    for (const Instruction& instruction :
         decode_fragment(*image, frame_offset - 1).value_or(CodeFragment())) {
      const bool is_unfinished = index == 0 && instruction.offset == frame_offset &&
                                 instruction.store &&
                                 instruction.store->length == runtime::WriteLength::Counted;
      if (instruction.offset < frame_offset || is_unfinished) location.offset = instruction.offset;
    }
    return location;
  }

  Result<> add_frame(const CodeAddress& location) {
    TOCSIN_RETURN_IF_ERROR(add_check(CheckKind::Frame, location));
    return add_check(CheckKind::StackCopies, location);
  }

  Result<> add_stack_overflow(const SlotWrite& write) {
    const std::size_t owner_index = write.slot.owner_frame_index;
    TOCSIN_RETURN_IF_ERROR(add_frame(find_instruction(write.call_stack, owner_index)));
    // The Frame check covers the bug. These only let a screening replica survive it.
    std::ignore = add_writers(Frames(write.call_stack).first(owner_index + 1),
                              CheckKind::StackCopies, CheckKind::StackStores);
    return {};
  }

  std::optional<Instruction> decode_location(const CodeAddress& location) {
    const ModuleImage* const image = images_.find_module(location.module);
    if (image == nullptr) return std::nullopt;
    return decode_instruction(image->get_code(location.offset, kMaxInstructionBytes),
                              location.offset);
  }

  std::string_view find_callee_name(const CodeAddress& location) {
    const std::optional<Instruction> call = decode_location(location);
    return call ? find_imported_callee(*images_.find_module(location.module), *call) : "";
  }

  // Only a heap check justifies the search for an imported callee, which opens every module.
  std::vector<CodeAddress> list_callee_tail_calls(const CodeAddress& location, CheckKind kind) {
    const std::optional<Instruction> call = decode_location(location);
    const std::string_view name = find_callee_name(location);
    std::optional<CodeAddress> callee;
    if (name.empty() && call && call->direct_target)
      callee = {location.module, *call->direct_target};
    if (!name.empty() && kind == CheckKind::HeapCopies && !find_library_copy(name))
      callee = images_.find_export(name);
    std::vector<CodeAddress> locations;
    if (!callee) return locations;
    for (const Instruction& jump :
         list_tail_calls(*images_.find_module(callee->module), callee->offset)) {
      locations.push_back({callee->module, jump.offset});
    }
    return locations;
  }

  Result<> add_tail_called_copies(CheckKind kind, const CodeAddress& call_location) {
    for (const CodeAddress& location : list_callee_tail_calls(call_location, kind))
      TOCSIN_RETURN_IF_ERROR(add_check(kind, location));
    return {};
  }

  bool is_modelled_copy(const CodeAddress& call_location) {
    std::vector<CodeAddress> calls = list_callee_tail_calls(call_location, CheckKind::HeapCopies);
    calls.push_back(call_location);
    return std::ranges::any_of(calls, [this](const CodeAddress& location) {
      return find_library_copy(find_callee_name(location)).has_value();
    });
  }

  // A runtime library's function without a model, such as sscanf, is checked like the service's own
  // code: at the modelled copy that it calls, or else at its stores.
  Result<> add_heap_overflow(Frames frames) {
    TOCSIN_RETURN_IF_ERROR(add_writers(frames, CheckKind::HeapCopies, CheckKind::HeapStores));
    for (std::size_t index = find_service_frame(frames);
         index > 0 && !is_modelled_copy(find_instruction(frames, index));) {
      const CodeAddress location = find_instruction(frames, --index);
      TOCSIN_RETURN_IF_ERROR(
          add_check(index == 0 ? CheckKind::HeapStores : CheckKind::HeapCopies, location));
      TOCSIN_RETURN_IF_ERROR(add_tail_called_copies(CheckKind::HeapCopies, location));
      if (is_allocator_function(*images_.find_module(location.module), location.offset))
        return make_error("the allocator makes the write, at {}", to_string(location));
    }
    return {};
  }

  // Adds the outermost function first.
  Result<> add_writers(Frames frames, CheckKind copies, CheckKind stores) {
    const std::size_t first = find_service_frame(frames);
    std::size_t end = first;
    while (end < frames.size() && frames[end].address.module == frames[first].address.module) ++end;
    // A library such as zlib spreads the stores of one call over several functions.
    const bool is_in_library = end < frames.size() && !frames[end].is_runtime_library;
    if (!is_in_library) {
      const CodeAddress location = find_instruction(frames, first);
      return add_check(first == 0 ? stores : copies, location).and_then([&] {
        return add_tail_called_copies(copies, location);
      });
    }
    end = std::min(end, first + kMaxLibraryFrameCount);
    for (std::size_t index = end; index-- > first;) {
      const CodeAddress location = find_instruction(frames, index);
      TOCSIN_RETURN_IF_ERROR(add_check(stores, location));
      for (const auto& callee :
           list_local_callees(*images_.find_module(location.module), location.offset)) {
        if (checks_.size() < kMaxWriterCount) {
          TOCSIN_RETURN_IF_ERROR(add_check(stores, {location.module, callee.first}));
        }
      }
    }
    return {};
  }

  // The binary's own check ends the process. The filter tells that from a new crash.
  Result<> add_reported_overflow() {
    const Frames frames = violation_.call_stack;
    const std::size_t index = find_service_frame(frames);
    const CodeAddress location =
        find_instruction(frames, index == 0 ? kStaticReportFrameCount : index);
    TOCSIN_RETURN_IF_ERROR(add_frame(location));
    return add_check(CheckKind::StackStores, location);
  }

  Result<> add_critical_call() {
    const Frames frames = violation_.call_stack;
    std::size_t index = find_service_frame(frames);
    const std::size_t count = kCriticalCallerCount + (index == 0 ? kStaticSpawnFrameCount : 0);
    // The innermost frame of a vfork has no call frame information.
    index = std::max<std::size_t>(index, 1);
    // Go and musl have no call frame information here, and a JVM calls from a launcher.
    if (!add_check(CheckKind::CriticalCall, find_instruction(frames, index))) {
      checks_.push_back({CheckKind::CriticalCall});
      return {};
    }
    while (++index < frames.size() && checks_.size() < count && !frames[index].is_runtime_library) {
      std::ignore = add_check(CheckKind::CriticalCall, find_instruction(frames, index));
    }
    return {};
  }

  const Violation& violation_;
  BuildImages& images_;
  std::vector<ExecutionCheck> checks_;
};

}  // namespace

Result<std::vector<ExecutionCheck>> select_checks(const Violation& violation, BuildImages& images) {
  return CheckSelector(violation, images).select_checks();
}

}  // namespace tocsin
