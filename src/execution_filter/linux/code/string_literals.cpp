#include "execution_filter/linux/code/string_literals.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "execution_filter/linux/code/function_code.h"

namespace tocsin {
namespace {

using std::string_view;

constexpr std::uint64_t kMaxDecodedBytes = 128 << 10;
constexpr std::uint64_t kMaxLiteralBytes = 4096;

std::vector<string_view> list_function_literals(const ModuleImage& image, std::uint64_t offset) {
  const std::uint64_t link_address = image.get_frame_table().get_link_address();
  std::vector<string_view> literals;
  for (const Instruction& instruction : decode_fragment(image, offset).value_or(CodeFragment())) {
    std::optional<std::uint64_t> reference = instruction.relative_reference;
    if (link_address != 0 && instruction.immediate.size() == sizeof(std::uint32_t)) {
      std::uint32_t address = 0;
      std::memcpy(&address, instruction.immediate.data(), sizeof(address));
      reference = address - link_address;
    }
    if (reference && image.get_code(*reference, 1).empty()) {
      append_string_literals(image.get_bytes(*reference, kMaxLiteralBytes), literals);
    }
    // One character is usually a number or an operand of a comparison, unless it is stored.
    const string_view text = get_text_prefix(instruction.immediate);
    if (text.size() > 1 || (instruction.store && instruction.immediate.size() <= 2)) {
      literals.push_back(text);
    }
  }
  return literals;
}

}  // namespace

std::vector<FunctionLiterals> list_string_literals(BuildImages& images,
                                                   std::span<const CodeAddress> callers) {
  std::vector<FunctionLiterals> literals;
  std::set<std::pair<const ModuleImage*, std::uint64_t>> functions;
  std::uint64_t decoded_bytes = 0;
  const auto add_function = [&](const ModuleImage& image, FrameTable::FunctionRange range) {
    if (decoded_bytes > kMaxDecodedBytes || !functions.emplace(&image, range.first).second) return;
    decoded_bytes += range.second - range.first;
    literals.push_back(list_function_literals(image, range.first));
  };
  for (const CodeAddress& caller : callers) {
    const ModuleImage* const image = images.find_module(caller.module);
    if (image == nullptr || decoded_bytes > kMaxDecodedBytes) continue;
    add_function(*image, image->get_frame_table().find_function(caller.offset - 1));
    for (const auto& callee : list_local_callees(*image, caller.offset - 1)) {
      add_function(*image, callee);
    }
  }
  return literals;
}

}  // namespace tocsin
