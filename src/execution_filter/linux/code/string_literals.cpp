#include "execution_filter/linux/code/string_literals.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <set>

#include "execution_filter/linux/code/function_code.h"

namespace tocsin {
namespace {

using std::string_view;

constexpr std::uint64_t kMaxDecodedBytes = 128 << 10;
constexpr std::uint64_t kMaxLiteralBytes = 4096;
constexpr std::size_t kMaxScriptStartCount = 16;  // Each costs a scan of the module's code.
// Parts of the mangled names of the libstdc++ functions that append one character to a string.
constexpr std::array<string_view, 3> kAppendingFunctions = {"EpLEc", "9push_backEc",
                                                            "basic_ostreamIcT_ES5_c"};

bool appends_character(const ModuleImage& image, const Instruction& call) {
  const string_view callee = find_imported_callee(image, call);
  return std::ranges::any_of(kAppendingFunctions,
                             [&](string_view part) { return callee.ends_with(part); });
}

std::vector<string_view> list_function_literals(const ModuleImage& image, std::uint64_t offset) {
  const std::uint64_t link_address = image.get_frame_table().get_link_address();
  std::vector<string_view> literals;
  string_view character;  // The last one since the previous call.
  for (const Instruction& instruction : decode_fragment(image, offset).value_or(CodeFragment())) {
    std::optional<std::uint64_t> reference = instruction.relative_reference;
    if (link_address != 0 && instruction.immediate.size() == sizeof(std::uint32_t)) {
      std::uint32_t address = 0;
      std::memcpy(&address, instruction.immediate.data(), sizeof(address));
      reference = address - link_address;
    }
    if (reference && image.get_code(*reference, 1).empty()) {
      // Only a load can take a part of a terminated string. Its address stands for all of it.
      const ByteView bytes = image.get_bytes(*reference, kMaxLiteralBytes);
      const string_view text = get_text_prefix(bytes);
      if (instruction.load || !bytes.substr(text.size()).starts_with('\0')) {
        append_string_literals(bytes, literals);
      } else {
        append_format_literals(text, literals);
      }
    }
    // One character is usually a number or an operand of a comparison, unless it is stored.
    const string_view text = get_text_prefix(instruction.immediate);
    if (text.size() > 1 || (instruction.store && instruction.immediate.size() <= 2)) {
      literals.push_back(text);
    }
    if (text.size() == 1) character = text;
    if (instruction.flow != ControlFlow::Call) continue;
    if (appends_character(image, instruction)) literals.push_back(character);
    character = {};
  }
  return literals;
}

// Returns offsets inside the functions that refer to a string or an immediate operand with which
// the script starts.
std::vector<std::uint64_t> list_script_references(const ModuleImage& image, string_view script) {
  constexpr std::size_t kImmediateBytes = 4;
  if (script.size() < kImmediateBytes) return {};
  std::vector<std::uint64_t> references = image.list_immediates(script.substr(0, kImmediateBytes));
  std::size_t start_count = 0;
  for (const auto& [begin, content] : image.list_constant_sections()) {
    for (std::size_t index = content.find(script.substr(0, 2));
         index != ByteView::npos && start_count < kMaxScriptStartCount;
         index = content.find(script.substr(0, 2), index + 1)) {
      FunctionLiterals literals;
      append_string_literals(content.substr(index, kMaxLiteralBytes), literals);
      literals.resize(
          std::min<std::size_t>(literals.size(), 2));  // The others follow a conversion.
      if (!starts_script(literals, script)) continue;
      ++start_count;
      std::ranges::copy(image.list_code_references(begin + index), std::back_inserter(references));
    }
  }
  return references;
}

// Decodes each function once, and kMaxDecodedBytes in total.
class LiteralCollector {
 public:
  [[nodiscard]] FunctionLiterals take_literals(const ModuleImage& image, std::uint64_t offset) {
    const auto [begin, end] = image.get_frame_table().find_function(offset);
    if (decoded_bytes_ > kMaxDecodedBytes || !functions_.emplace(&image, begin).second) return {};
    decoded_bytes_ += end - begin;
    return list_function_literals(image, begin);
  }

  void add_with_callees(const ModuleImage& image, std::uint64_t offset,
                        std::vector<FunctionLiterals>& functions) {
    if (decoded_bytes_ > kMaxDecodedBytes) return;
    functions.push_back(take_literals(image, offset));
    for (const auto& callee : list_local_callees(image, offset))
      functions.push_back(take_literals(image, callee.first));
  }

 private:
  std::set<std::pair<const ModuleImage*, std::uint64_t>> functions_;
  std::uint64_t decoded_bytes_ = 0;
};

FunctionLiterals list_global_operators(const ModuleImage& image) {
  LiteralCollector collector;
  std::vector<FunctionLiterals> functions;
  for (const std::uint64_t offset : image.list_initializers())
    collector.add_with_callees(image, offset, functions);
  FunctionLiterals operators;
  for (const FunctionLiterals& literals : functions)
    std::ranges::copy_if(literals, std::back_inserter(operators), has_spaced_operator);
  return operators;
}

}  // namespace

std::vector<FunctionLiterals> list_string_literals(BuildImages& images,
                                                   std::span<const CodeAddress> callers,
                                                   string_view script) {
  std::vector<FunctionLiterals> functions;
  std::set<const ModuleImage*> modules;
  LiteralCollector near_collector;
  for (const CodeAddress& caller : callers) {
    const ModuleImage* const image = images.find_module(caller.module);
    if (image == nullptr) continue;
    modules.insert(image);
    near_collector.add_with_callees(*image, caller.offset - 1, functions);
  }
  LiteralCollector far_collector;
  for (const ModuleImage* const image : modules) {
    for (const std::uint64_t offset : list_script_references(*image, script)) {
      FunctionLiterals literals = far_collector.take_literals(*image, offset);
      if (starts_script(literals, script)) functions.push_back(std::move(literals));
    }
    functions.push_back(list_global_operators(*image));
  }
  return functions;
}

}  // namespace tocsin
