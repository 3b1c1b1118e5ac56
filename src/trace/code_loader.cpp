#include "trace/code_loader.h"

#include <algorithm>

#include "trace/native_instruction.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxInjectedCodeBytes = 64;

LoadedBlock locate_block(Trace& trace, const ModuleMap& modules, std::uint64_t address) {
  const MemoryMapping* module = modules.find_module(address);
  const MemoryMapping* mapping = module != nullptr ? module : modules.find_mapping(address);
  const std::string name = module != nullptr ? get_module_name(*module) : "";
  auto& names = trace.module_names;
  const auto module_index = std::find(names.begin(), names.end(), name) - names.begin();
  if (module_index == std::ssize(names)) names.push_back(name);

  LoadedBlock loaded{.location = {static_cast<std::uint32_t>(module_index)},
                     .is_runtime_library = modules.is_runtime_library(address)};
  if (mapping == nullptr) return loaded;
  loaded.location.offset = address - mapping->start;
  if (mapping->path == "[vdso]") loaded.vdso_function = find_vdso_function(loaded.location.offset);
  return loaded;
}

// Returns the number of leading bytes of `code` that may be compiled.
std::size_t check_code_origin(TraceState& state, const Task& task, ByteView code,
                              CodeBuffer& buffer) {
  const auto shadows = std::span(buffer.shadows).first(code.size());
  const auto first_input = std::find_if(shadows.begin(), shadows.end(), is_input_derived);
  const std::size_t concrete_size = first_input - shadows.begin();
  if (first_input == shadows.end()) return concrete_size;
  if (concrete_size == 0) {
    const std::size_t size =
        std::find_if_not(first_input, shadows.end(), is_input_derived) - first_input;
    state.report_violation(state.describe_transfer(ViolationType::CodeExecution, task.last_transfer,
                                                   buffer.at(0),
                                                   std::min(size, kMaxInjectedCodeBytes)));
    return 0;
  }
  // A code generator may put input into the operand of an instruction that it chose itself.
  const std::size_t instruction_size = measure_instruction(code);
  state.path.pin_bytes(buffer.at(0), instruction_size, ConditionKind::Unmodelled);
  return std::max(concrete_size, instruction_size);
}

}  // namespace

ByteView read_code(AddressSpace& memory, std::uint64_t address, CodeBuffer& buffer) {
  std::size_t size = 0;
  while (size < kMaxBlockBytes && memory.get_page_status(address + size).is_executable) {
    const std::size_t part_size =
        std::min(kMaxBlockBytes - size, kPageSize - (address + size) % kPageSize);
    memory.load(address + size, buffer.at(size), part_size);
    size += part_size;
  }
  return {reinterpret_cast<const char*>(buffer.bytes.data()), size};
}

LoadedBlock load_block(TraceState& state, BlockCache& cache, Task& task, std::uint64_t address) {
  auto& [memory, blocks] = *task.process;
  if (const auto entry = blocks.find(address); entry != blocks.end()) return entry->second;

  CodeBuffer buffer;
  const ByteView code = read_code(memory, address, buffer);
  LoadedBlock loaded = locate_block(state.trace, memory.get_modules(), address);
  loaded.block =
      &cache.find_or_compile(code.substr(0, check_code_origin(state, task, code, buffer)));
  const auto is_constant = [&task](std::uint64_t code_address) {
    const AddressSpace::PageStatus status = task.get_memory().get_page_status(code_address);
    return status.is_executable && !status.is_writable && !status.is_shared;
  };
  if (is_constant(address) && is_constant(address + code.size() - 1)) blocks[address] = loaded;
  return loaded;
}

}  // namespace tocsin
