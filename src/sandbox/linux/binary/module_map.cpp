#include "sandbox/linux/binary/module_map.h"

#include <algorithm>
#include <array>

namespace tocsin {
namespace {

std::string_view get_file_name(std::string_view path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

const MemoryMapping* ModuleMap::find_mapping(std::uint64_t address) const {
  const auto mapping =
      std::partition_point(mappings_.begin(), mappings_.end(),
                           [&](const MemoryMapping& entry) { return entry.end <= address; });
  return mapping != mappings_.end() && mapping->start <= address ? &*mapping : nullptr;
}

void ModuleMap::remove_range(std::uint64_t start, std::uint64_t end) {
  for (const std::uint64_t address : {start, end}) {
    const MemoryMapping* mapping = find_mapping(address);
    if (mapping == nullptr || mapping->start == address) continue;
    const auto head = mappings_.insert(mappings_.begin() + (mapping - mappings_.data()), *mapping);
    head[1].file_offset += address - head->start;
    head[1].start = head->end = address;
  }
  std::erase_if(mappings_, [=](const MemoryMapping& entry) {
    return entry.start >= start && entry.end <= end;
  });
}

void ModuleMap::set_anonymous_range(std::uint64_t start, std::uint64_t end, bool is_writable) {
  remove_range(start, end);
  mappings_.insert(std::ranges::upper_bound(mappings_, start, {}, &MemoryMapping::start),
                   {.start = start, .end = end, .is_writable = is_writable});
}

const MemoryMapping* ModuleMap::find_module(std::uint64_t address) const {
  const MemoryMapping* mapping = find_mapping(address);
  if (mapping == nullptr || !(mapping->path.starts_with('/') || mapping->path == "[vdso]")) {
    return nullptr;
  }
  return &*std::find_if(mappings_.begin(), mappings_.end(),
                        [&](const MemoryMapping& entry) { return entry.path == mapping->path; });
}

CodeAddress ModuleMap::to_code_address(std::uint64_t address) const {
  const MemoryMapping* module = find_module(address);
  if (module == nullptr) return {};
  return {get_module_name(*module), address - module->start};
}

std::string ModuleMap::describe_code_location(std::uint64_t address) const {
  return to_string(to_code_address(address));
}

std::string get_module_name(const MemoryMapping& module) {
  // A code location is printable ASCII of at most 512 bytes, and an escaped byte takes 4.
  constexpr std::size_t kMaxEscapedNameBytes = 96;
  const std::string_view name = get_file_name(module.path);
  return is_printable_ascii(name) ? std::string(name) : escape_bytes(name, kMaxEscapedNameBytes);
}

bool ModuleMap::is_runtime_library(std::uint64_t address) const {
  static constexpr std::array kPrefixes = {"libc.so",      "libc-2.",     "ld-linux",   "ld-musl",
                                           "libstdc++.so", "libgcc_s.so", "libpthread", "[vdso]"};
  const MemoryMapping* mapping = find_mapping(address);
  return mapping != nullptr && std::any_of(kPrefixes.begin(), kPrefixes.end(), [&](auto prefix) {
           return get_file_name(mapping->path).starts_with(prefix);
         });
}

}  // namespace tocsin
