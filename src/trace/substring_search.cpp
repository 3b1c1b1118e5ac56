#include "trace/substring_search.h"

#include <algorithm>

#include "sandbox/elf_file.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxNeedleSize = 256;
constexpr std::uint64_t kLowerCaseBit = 0x20;

std::optional<SearchFunction> find_search_function(std::string_view name) {
  if (name == "strstr") return SearchFunction::Strstr;
  if (name == "strcasestr") return SearchFunction::Strcasestr;
  if (name == "memmem") return SearchFunction::Memmem;
  return std::nullopt;
}

std::vector<SearchEntryPoint> list_import_slots(const ElfFile& file) {
  Elf* const elf = file.get_handle();
  const std::uint64_t link_address =
      file.find_segment(PT_LOAD).value_or(GElf_Phdr{}).p_vaddr & -kPageSize;
  std::vector<SearchEntryPoint> slots;
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf, section)) != nullptr;) {
    GElf_Shdr header{};
    if (gelf_getshdr(section, &header) == nullptr || header.sh_type != SHT_RELA) continue;
    Elf_Scn* const symbols = elf_getscn(elf, header.sh_link);
    if (gelf_getshdr(symbols, &header) == nullptr) continue;
    GElf_Rela relocation{};
    for (int index = 0; gelf_getrela(elf_getdata(section, nullptr), index, &relocation) != nullptr;
         ++index) {
      GElf_Sym symbol{};
      gelf_getsym(elf_getdata(symbols, nullptr), static_cast<int>(GELF_R_SYM(relocation.r_info)),
                  &symbol);
      const char* name = elf_strptr(elf, header.sh_link, symbol.st_name);
      const auto function = find_search_function(name == nullptr ? "" : name);
      const auto type = GELF_R_TYPE(relocation.r_info);
      if (function && (type == R_X86_64_JUMP_SLOT || type == R_X86_64_GLOB_DAT)) {
        slots.push_back({relocation.r_offset - link_address, *function});
      }
    }
  }
  return slots;
}

class NaiveSearch {
 public:
  NaiveSearch(TraceState& state, AddressSpace& memory, SearchFunction function)
      : state_(state), memory_(memory), function_(function) {}

  // Returns false unless the needle is readable, short and concrete. Letter case outside ASCII
  // would depend on the locale.
  bool load_needle(std::uint64_t address, std::optional<std::uint64_t> size) {
    needle_ = size ? state_.load_bytes(memory_, address, std::min(*size, kMaxNeedleSize))
                   : state_.load_string(memory_, address, kMaxNeedleSize);
    if (size ? needle_.size() != *size : needle_.empty() || !needle_.back().is_constant(0))
      return false;
    if (!size) needle_.pop_back();
    return std::all_of(needle_.begin(), needle_.end(), [this](Value byte) {
      return byte.is_concrete() && (function_ != SearchFunction::Strcasestr || byte.bits < 0x80);
    });
  }

  // Returns the address of the first match, 0 if there is none, or std::nullopt on failure.
  std::optional<std::uint64_t> find_needle(std::uint64_t address, std::uint64_t size) {
    for (std::size_t matched_size = 0; size >= needle_.size();) {
      if (matched_size == needle_.size()) return address;
      const std::vector<Value> byte = state_.load_bytes(memory_, address + matched_size, 1);
      if (byte.empty() ||
          ++state_.trace.statistics.instruction_count > state_.options.max_instruction_count) {
        return std::nullopt;
      }
      if (function_ != SearchFunction::Memmem && matched_size == 0 && is_equal(byte[0], 0)) break;
      if (!is_match(byte[0], needle_[matched_size++].bits)) {
        matched_size = 0;
        ++address;
        --size;
      }
    }
    return 0;
  }

 private:
  bool is_equal(Value byte, std::uint64_t expected) {
    return state_.path.pin_value(state_.values.apply(Operation::Equal, byte, expected),
                                 ConditionKind::Branch) != 0;
  }

  bool is_match(Value byte, std::uint64_t expected) {
    const std::uint64_t lower_case = expected | kLowerCaseBit;
    if (function_ != SearchFunction::Strcasestr || lower_case < 'a' || lower_case > 'z') {
      return is_equal(byte, expected);
    }
    return is_equal(state_.values.apply(Operation::Or, byte, kLowerCaseBit), lower_case);
  }

  TraceState& state_;
  AddressSpace& memory_;
  SearchFunction function_;
  std::vector<Value> needle_;
};

}  // namespace

std::vector<SearchEntryPoint> SearchImports::list_entry_points(const Task& task) {
  const ModuleMap modules = task.get_memory().get_modules();
  std::vector<SearchEntryPoint> entry_points;
  for (const MemoryMapping& mapping : modules.get_mappings()) {
    if (!mapping.is_executable || modules.is_runtime_library(mapping.start)) continue;
    const MemoryMapping* module = modules.find_module(mapping.start);
    if (module == nullptr) continue;
    const auto [entry, is_new] = slots_by_path_.try_emplace(module->path);
    if (is_new) {
      const auto file = ElfFile::open(fmt::format("/proc/{}/root{}", task.id, module->path));
      if (file) entry->second = list_import_slots(*file);
    }
    for (const auto [offset, function] : entry->second) {
      const std::uint64_t address = task.get_memory().load_word(module->start + offset);
      if (modules.is_runtime_library(address)) entry_points.push_back({address, function});
    }
  }
  return entry_points;
}

bool emulate_search_function(TraceState& state, AddressSpace& memory, ShadowedPointer registers,
                             SearchFunction function) {
  const auto get_argument = [&](std::size_t index) {
    return state.pin_call_argument(registers, index);
  };
  const bool has_sizes = function == SearchFunction::Memmem;
  NaiveSearch search(state, memory, function);
  if (!search.load_needle(get_argument(has_sizes ? 2 : 1),
                          has_sizes ? std::optional(get_argument(3)) : std::nullopt)) {
    return false;
  }
  const auto match = search.find_needle(get_argument(0), has_sizes ? get_argument(1) : UINT64_MAX);
  if (match) (registers + kRaxOffset).store_concrete(*match, 8);
  return match.has_value();
}

}  // namespace tocsin
