#include "trace/translation/code_loader.h"

#include <algorithm>

#include "trace/execution/native_instruction.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxInjectedCodeBytes = 64;

std::uint32_t intern_module_name(Trace& trace, const std::string& name) {
  auto& names = trace.module_names;
  const std::size_t index = std::find(names.begin(), names.end(), name) - names.begin();
  if (index == names.size()) names.push_back(name);
  return index;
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
  state.path.pin_bytes(buffer.at(0), instruction_size);
  return std::max(concrete_size, instruction_size);
}

}  // namespace

CodeRegion find_code_region(Trace& trace, BlockCache& cache, Process& process,
                            std::uint64_t address) {
  for (const CodeRegion& region : process.code_regions) {
    if (address >= region.start && address < region.end) return region;
  }
  // Reading the page updates the mappings if a stack has grown.
  if (process.memory.get_modules().find_mapping(address) == nullptr)
    process.memory.load_word(address);
  const ModuleMap& modules = process.memory.get_modules();
  const MemoryMapping* mapping = modules.find_mapping(address);
  if (mapping == nullptr || !mapping->is_executable)
    return {address, address, {intern_module_name(trace, "")}};

  const MemoryMapping* module = modules.find_module(address);
  CodeRegion region{mapping->start,
                    mapping->end,
                    {intern_module_name(trace, module != nullptr ? get_module_name(*module) : "")},
                    modules.is_runtime_library(address),
                    mapping->path == "[vdso]"};
  if (module != nullptr) {
    region.start_location.offset = mapping->start - module->start;
    if (!mapping->is_writable && !mapping->is_shared && !process.has_created_code) {
      region.block_index = &cache.get_block_index(*mapping);
    }
  }
  return process.code_regions.emplace_back(region);
}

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

namespace {

[[gnu::noinline]] const Block& read_block(TraceState& state, BlockCache& cache, Task& task,
                                          const CodeRegion& region, std::uint64_t address) {
  CodeBuffer buffer;
  ByteView code = read_code(task.get_memory(), address, buffer);
  code = code.substr(0, check_code_origin(state, task, code, buffer));
  if (region.block_index == nullptr) return cache.find_or_compile(code);
  const Block& block = cache.add_block(code);
  region.block_index->add_block(address - region.start, block);
  return block;
}

}  // namespace

LoadedBlock load_block(TraceState& state, BlockCache& cache, Task& task, std::uint64_t address) {
  const CodeRegion region = find_code_region(state.trace, cache, *task.process, address);
  const std::uint64_t offset = address - region.start;
  LoadedBlock loaded{nullptr, region.get_location(address), region.is_runtime_library};
  if (region.is_vdso) loaded.vdso_function = find_vdso_function(offset);

  if (region.block_index != nullptr) loaded.block = region.block_index->find_block(offset);
  if (loaded.block == nullptr) loaded.block = &read_block(state, cache, task, region, address);
  return loaded;
}

}  // namespace tocsin
