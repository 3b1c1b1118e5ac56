#include "execution_filter/windows/policies.h"

#include "sandbox/windows/debug/function_code.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kGeneratedEntryAlignment = 8;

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

}  // namespace tocsin
