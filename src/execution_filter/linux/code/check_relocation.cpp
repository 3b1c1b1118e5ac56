#include "execution_filter/linux/code/check_relocation.h"

#include <algorithm>

#include "common/hash.h"
#include "execution_filter/linux/code/function_code.h"

namespace tocsin {
namespace {

// In a program with a fixed address, an immediate operand in this range may be an address.
constexpr std::uint64_t kMaxImageBytes = std::uint64_t{1} << 28;

// Returns the instruction without the addresses of anything outside its function.
Bytes remove_addresses(const ModuleImage& image, const Instruction& instruction,
                       FrameTable::FunctionRange function) {
  Bytes bytes(instruction.bytes);
  const auto clear_field = [&](std::size_t index) {
    std::fill_n(&bytes[index], std::min(sizeof(std::uint32_t), bytes.size() - index), '\0');
  };
  const auto target =
      instruction.direct_target ? instruction.direct_target : instruction.relative_reference;
  if (target && (*target < function.first || *target >= function.second))
    clear_field(instruction.relative_field_index);
  const std::uint64_t link_address = image.get_frame_table().get_link_address();
  if (link_address != 0 && instruction.immediate.size() == sizeof(std::uint32_t) &&
      !instruction.direct_target) {
    std::uint32_t value = 0;
    instruction.immediate.copy(reinterpret_cast<char*>(&value), sizeof(value));
    if (value - link_address < kMaxImageBytes)
      clear_field(instruction.immediate.data() - instruction.bytes.data());
  }
  return bytes.append(find_imported_callee(image, instruction));
}

// Returns 0 for a function that cannot be decoded.
std::uint64_t hash_instructions(const ModuleImage& image, FrameTable::FunctionRange function) {
  Bytes code;
  for (const Instruction& instruction :
       decode_fragment(image, function.first).value_or(CodeFragment())) {
    if (instruction.offset < function.second)
      code += remove_addresses(image, instruction, function);
  }
  return code.empty() ? 0 : hash_bytes(code);
}

// Returns the start of the only function with that length and hash.
std::optional<std::uint64_t> find_unique_function(const ModuleImage& image, std::uint64_t length,
                                                  std::uint64_t hash) {
  const auto [entry, is_new] = image.function_hashes.try_emplace(length);
  if (is_new) {
    for (const auto& function : image.get_frame_table().list_functions()) {
      if (function.second - function.first == length)
        entry->second.emplace(hash_instructions(image, function), function.first);
    }
  }
  if (hash == 0 || entry->second.count(hash) != 1) return std::nullopt;
  return entry->second.find(hash)->second;
}

}  // namespace

void add_function_signatures(BuildImages& images, ExecutionFilter& filter) {
  for (const ExecutionCheck& check : filter.checks) {
    const ModuleImage& image = *images.find_module(check.location.module);
    const auto [begin, end] = image.get_frame_table().find_function(check.location.offset);
    const std::uint64_t hash = hash_instructions(image, {begin, end});
    if (find_unique_function(image, end - begin, hash))
      filter.signatures[check.code_hash] = {hash, begin, end - begin};
  }
}

std::optional<ExecutionCheck> relocate_check(BuildImages& images, const ExecutionFilter& filter,
                                             ExecutionCheck check) {
  const ModuleImage* const image = images.find_module(check.location.module);
  if (image == nullptr) return std::nullopt;
  if (hash_function_code(*image, check.location.offset) == check.code_hash) return check;
  if (!filter.signatures.contains(check.code_hash)) return std::nullopt;
  const FunctionSignature& signature = filter.signatures.at(check.code_hash);
  const std::uint64_t position = check.location.offset - signature.begin;
  const auto begin = find_unique_function(*image, signature.length, signature.hash);
  if (!begin || position >= signature.length) return std::nullopt;
  check.location.offset = *begin + position;
  check.code_hash = hash_function_code(*image, *begin);
  return check;
}

}  // namespace tocsin
