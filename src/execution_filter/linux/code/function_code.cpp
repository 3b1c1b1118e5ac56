#include "execution_filter/linux/code/function_code.h"

#include <algorithm>
#include <set>

#include "common/hash.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kFunctionAlignment = 16;
constexpr std::size_t kMaxFragmentCount = 16;
constexpr ByteView kBranchTargetMarker = "\xf3\x0f\x1e\xfa";  // endbr64

FrameTable::FunctionRange find_code_range(const ModuleImage& image, std::uint64_t offset) {
  const FrameTable::FunctionRange function = image.get_frame_table().find_function(offset);
  if (function.second != 0) return function;
  for (const FrameTable::FunctionRange& range : list_undescribed_ranges(image)) {
    if (range.first <= offset && offset < range.second) return range;
  }
  return {};
}

}  // namespace

std::vector<FrameTable::FunctionRange> list_undescribed_ranges(const ModuleImage& image) {
  const FrameTable& frames = image.get_frame_table();
  const std::optional<GElf_Shdr> text = frames.get_file().find_section(".text");
  std::vector<FrameTable::FunctionRange> ranges;
  // Go's stacks have no room for a check, and its runtime must know every instruction.
  if (!text || frames.get_file().find_section(".gopclntab")) return ranges;
  std::uint64_t position = text->sh_addr - frames.get_link_address();
  const std::uint64_t text_end = position + text->sh_size;
  const auto add_range = [&](std::uint64_t end) {
    // Padding belongs to the fragment of the function before it.
    while (position < end) {
      const auto instruction =
          decode_instruction(image.get_code(position, end - position), position);
      if (!instruction || !instruction->is_padding) break;
      position = instruction->get_end();
    }
    if (position < end) ranges.emplace_back(position, end);
  };
  for (const auto& [begin, end] : frames.list_functions()) {
    add_range(std::min(begin, text_end));
    position = std::max(position, end);
  }
  add_range(text_end);
  return ranges;
}

bool has_frame_information(const ModuleImage& image, std::uint64_t offset) {
  return image.get_frame_table().find_function(offset).second != 0;
}

Result<CodeFragment> decode_fragment(const ModuleImage& image, std::uint64_t offset) {
  const auto [begin, end] = find_code_range(image, offset);
  if (begin == end) return make_error("offset={:#x} has no call frame information", offset);
  if (end - begin > kMaxFunctionBytes) {
    return make_error("function_bytes={} exceeds the limit {}", end - begin, kMaxFunctionBytes);
  }
  CodeFragment fragment;
  std::uint64_t position = begin;
  for (; position < end; position = fragment.back().get_end()) {
    const auto instruction = decode_instruction(image.get_code(position, end - position), position);
    if (!instruction) return make_error("offset={:#x} is not a valid instruction", position);
    fragment.push_back(*instruction);
  }
  for (; image.get_frame_table().find_function(position).second == 0;
       position = fragment.back().get_end()) {
    const auto instruction =
        decode_instruction(image.get_code(position, -position % kFunctionAlignment), position);
    if (!instruction || !instruction->is_padding) break;
    fragment.push_back(*instruction);
  }
  return fragment;
}

std::uint64_t find_function_entry(const ModuleImage& image, std::uint64_t offset) {
  const FrameTable::FunctionRange range = image.get_frame_table().find_function(offset);
  if (range.second == 0) return find_code_range(image, offset).first;
  if (is_frameless(image.find_frame_rule(range.first))) return range.first;
  const auto enters_fragment = [&](const Instruction& jump) {
    return jump.flow != ControlFlow::Call && jump.direct_target >= range.first &&
           jump.direct_target < range.second && !is_frameless(image.find_frame_rule(jump.offset));
  };
  for (const std::uint64_t field : image.list_displacements(range)) {
    const std::uint64_t entry = image.get_frame_table().find_function(field).first;
    if (is_frameless(image.find_frame_rule(entry)) &&
        std::ranges::any_of(decode_fragment(image, field).value_or(CodeFragment()),
                            enters_fragment)) {
      return entry;
    }
  }
  return range.first;
}

Result<std::vector<CodeFragment>> decode_function(const ModuleImage& image, std::uint64_t offset) {
  if (const std::uint64_t entry = find_function_entry(image, offset)) offset = entry;
  std::vector<CodeFragment> fragments;
  std::vector<FrameTable::FunctionRange> ranges = {find_code_range(image, offset)};
  while (fragments.size() < ranges.size()) {
    if (ranges.size() > kMaxFragmentCount) {
      return make_error("fragment_count={} exceeds the limit {}", ranges.size(), kMaxFragmentCount);
    }
    const auto [begin, end] = ranges[fragments.size()];
    TOCSIN_ASSIGN_OR_RETURN(fragment, decode_fragment(image, fragments.empty() ? offset : begin));
    for (const Instruction& instruction : fragment) {
      const std::uint64_t target = instruction.direct_target.value_or(begin);
      // A jump that takes the frame along stays in the function; any other is a tail call.
      if (instruction.flow == ControlFlow::Call || (begin <= target && target < end) ||
          is_frameless(image.find_frame_rule(instruction.offset))) {
        continue;
      }
      const FrameTable::FunctionRange range = image.get_frame_table().find_function(target);
      if (range.second != 0 && std::ranges::count(ranges, range) == 0 &&
          !is_frameless(image.find_frame_rule(target))) {
        ranges.push_back(range);
      }
    }
    fragments.push_back(std::move(fragment));
  }
  return fragments;
}

std::uint64_t hash_function_code(const ModuleImage& image, std::uint64_t offset) {
  const auto [begin, end] = find_code_range(image, offset);
  return hash_values(begin, hash_bytes(image.get_code(begin, end - begin)));
}

bool is_frameless(const runtime::FrameRule& rule) {
  return rule.frame_address.base == runtime::kRsp && rule.frame_address.displacement == 8;
}

std::string_view find_imported_callee(const ModuleImage& image, const Instruction& instruction) {
  if (instruction.flow != ControlFlow::Call && instruction.flow != ControlFlow::Jump) return {};
  if (instruction.relative_reference) return image.find_import(*instruction.relative_reference);
  if (!instruction.direct_target) return {};
  std::uint64_t offset = *instruction.direct_target;
  if (image.get_code(offset, kBranchTargetMarker.size()) == kBranchTargetMarker) {
    offset += kBranchTargetMarker.size();
  }
  const auto stub = decode_instruction(image.get_code(offset, kFunctionAlignment), offset);
  if (!stub || stub->flow != ControlFlow::Jump || !stub->relative_reference) return {};
  return image.find_import(*stub->relative_reference);
}

const Instruction* find_last_assignment(const CodeFragment& code, std::size_t index,
                                        runtime::Register destination) {
  while (destination != runtime::kNoRegister && index-- > 0) {
    if (code[index].assigned_register == destination) return &code[index];
  }
  return nullptr;
}

bool is_pointer_call(const ModuleImage& image, const Instruction& instruction) {
  return instruction.indirect_target && find_imported_callee(image, instruction).empty() &&
         (instruction.flow == ControlFlow::Call ||
          is_frameless(image.find_frame_rule(instruction.offset)));
}

std::vector<FrameTable::FunctionRange> list_local_callees(const ModuleImage& image,
                                                          std::uint64_t offset) {
  std::set<FrameTable::FunctionRange> callees;
  for (const Instruction& instruction : decode_fragment(image, offset).value_or(CodeFragment())) {
    if (instruction.flow != ControlFlow::Call || !instruction.direct_target) continue;
    const auto range = image.get_frame_table().find_function(*instruction.direct_target);
    if (range.first == instruction.direct_target &&
        find_imported_callee(image, instruction).empty()) {
      callees.insert(range);
    }
  }
  return {callees.begin(), callees.end()};
}

std::vector<Instruction> list_tail_calls(const ModuleImage& image, std::uint64_t offset) {
  std::vector<Instruction> jumps;
  std::vector<std::uint64_t> functions = {offset};
  for (std::size_t index = 0; index < std::min(functions.size(), kMaxFragmentCount); ++index) {
    if (image.get_frame_table().find_function(functions[index]).first != functions[index]) continue;
    for (const Instruction& jump :
         decode_fragment(image, functions[index]).value_or(CodeFragment())) {
      if (jump.flow != ControlFlow::Jump || !is_frameless(image.find_frame_rule(jump.offset)))
        continue;
      if (!jump.direct_target || !find_imported_callee(image, jump).empty()) {
        jumps.push_back(jump);
      } else if (std::ranges::count(functions, *jump.direct_target) == 0) {
        functions.push_back(*jump.direct_target);
      }
    }
  }
  return jumps;
}

}  // namespace tocsin
