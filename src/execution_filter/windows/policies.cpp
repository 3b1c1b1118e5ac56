#include "execution_filter/windows/policies.h"

#include <algorithm>
#include <deque>
#include <set>

#include "execution_filter/program_origin.h"
#include "platform/windows/win32.h"
#include "sandbox/windows/debug/function_code.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kGeneratedEntryAlignment = 8;
constexpr std::size_t kMaxLiteralBytes = 4096;

// A call is in UTF-8, and a program's text in UTF-16 or the ANSI code page.
Bytes convert_wide_text(ByteView bytes) {
  std::wstring text(bytes.size() / sizeof(wchar_t), L'\0');
  bytes.copy(reinterpret_cast<char*>(text.data()), text.size() * sizeof(wchar_t));
  return to_utf8(text);
}

Bytes convert_ansi_text(ByteView bytes) {
  const auto length = static_cast<int>(bytes.size());
  std::wstring text(bytes.size(), L'\0');
  text.resize(MultiByteToWideChar(CP_ACP, 0, bytes.data(), length, text.data(), length));
  return to_utf8(text);
}

// Returns `bytes`, and their UTF-8 form under each encoding that they may have.
std::vector<ByteView> list_readings(ByteView bytes, std::deque<Bytes>& storage) {
  std::vector<ByteView> readings = {bytes, storage.emplace_back(convert_wide_text(bytes))};
  if (std::ranges::any_of(bytes, [](char byte) { return (byte & 0x80) != 0; }))
    readings.push_back(storage.emplace_back(convert_ansi_text(bytes)));
  return readings;
}

// `storage` owns the text of converted literals.
FunctionLiterals list_function_literals(const PeImage& image, std::uint64_t function_offset,
                                        std::deque<Bytes>& storage) {
  FunctionLiterals literals;
  for (const auto& [offset, decoded] :
       decode_function(image, function_offset).value_or(FunctionCode())) {
    const ZydisDecodedOperand& source = decoded.operands[1];
    if (source.type != ZYDIS_OPERAND_TYPE_MEMORY || source.mem.base != ZYDIS_REGISTER_RIP) continue;
    const std::uint64_t reference = offset + decoded.instruction.length + source.mem.disp.value;
    if (image.is_executable(reference)) continue;
    const ByteView bytes = image.get_bytes(reference).substr(0, kMaxLiteralBytes);
    for (const ByteView text : list_readings(bytes, storage))
      append_string_literals(text, literals);
  }
  return literals;
}

}  // namespace

bool is_valid_branch_target(const TargetProcess& process, const BadControlTransfer& branch) {
  if (!process.is_executable(branch.target)) return false;
  const LoadedModule* module = process.find_module(branch.target);
  if (module == nullptr) return branch.target % kGeneratedEntryAlignment == 0;
  const std::uint64_t offset = branch.target - module->base;
  if (module->image->is_address_taken(offset)) return true;
  return branch.kind == BranchKind::Jump &&
         decode_function(*module->image, branch.branch_address - module->base)
             .value_or(FunctionCode())
             .contains(offset);
}

bool is_valid_return_address(const TargetProcess& process, std::uint64_t address) {
  if (!process.is_executable(address)) return false;
  const LoadedModule* module = process.find_module(address);
  if (module == nullptr) return true;
  for (std::size_t length = 2; length <= 8; ++length) {
    const auto decoded =
        decode_instruction_bytes(module->image->get_bytes(address - module->base - length));
    if (decoded && decoded->instruction.mnemonic == ZYDIS_MNEMONIC_CALL &&
        decoded->instruction.length == length)
      return true;
  }
  return false;
}

bool has_client_chosen_program(const TargetProcess& process, const ObservedExec& call,
                               const std::vector<Bytes>& configuration_texts,
                               const std::vector<std::string>& allowed_programs) {
  std::map<const PeImage*, std::set<std::uint64_t>> callers;
  for (const CallFrame& frame : call.call_stack) {
    if (!frame.is_runtime_library)
      callers[process.find_module(frame.address.module)->image.get()].insert(frame.function_begin);
  }
  std::deque<Bytes> storage;
  ServiceConstants constants;
  const auto add_section = [&](ByteView section) {
    for (const ByteView text : list_readings(section, storage))
      constants.sections.push_back({text});
  };
  std::ranges::for_each(configuration_texts, add_section);
  for (const auto& [image, offsets] : callers)
    std::ranges::for_each(image->list_data_sections(), add_section);
  constants.list_literals = [&](std::string_view /*script*/) {
    std::vector<FunctionLiterals> literals;
    for (const auto& [image, offsets] : callers) {
      for (const std::uint64_t offset : offsets)
        literals.push_back(list_function_literals(*image, offset, storage));
    }
    return literals;
  };
  return has_foreign_program(call, constants, {allowed_programs});
}

}  // namespace tocsin
