#include "trace/symbolic/search_functions.h"

#include <algorithm>

#include "sandbox/linux/binary/elf_file.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxFixedTextBytes = 255;
constexpr std::uint64_t kLowerCaseBit = 0x20;

std::optional<SearchFunction> find_search_function(std::string_view name) {
  if (name == "strstr") return SearchFunction::Strstr;
  if (name == "strcasestr") return SearchFunction::Strcasestr;
  if (name == "memmem") return SearchFunction::Memmem;
  if (name == "strchr" || name == "index") return SearchFunction::Strchr;
  if (name == "memchr") return SearchFunction::Memchr;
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

// Loads `size` bytes, or else a string with its terminator. Returns std::nullopt unless they are
// readable, few and concrete.
std::optional<Bytes> load_fixed_text(AddressSpace& memory, std::uint64_t address,
                                     std::optional<std::uint64_t> size) {
  Bytes text;
  ShadowedBuffer<1> byte;
  while (size ? text.size() < *size : !text.ends_with('\0')) {
    if (text.size() == kMaxFixedTextBytes || !memory.load(address + text.size(), byte.at(0), 1) ||
        !byte.at(0).is_concrete(1)) {
      return std::nullopt;
    }
    text.push_back(static_cast<char>(byte.bytes[0]));
  }
  return text;
}

bool search_alphabet(TraceState& state, AddressSpace& memory, ShadowedPointer registers,
                     SearchFunction function) {
  ValueBuilder& values = state.values;
  const Value byte = values.load(registers + kSyscallArgumentOffsets[1], 8);
  if (!byte.is_input_derived()) return false;
  const std::uint64_t address = state.pin_call_argument(registers, 0);
  std::optional<std::uint64_t> size;
  if (function == SearchFunction::Memchr) size = state.pin_call_argument(registers, 2);
  const std::optional<Bytes> alphabet = load_fixed_text(memory, address, size);
  if (!alphabet) return false;

  LookupTable positions(kMaxTableEntryCount, alphabet->size());
  for (std::size_t index = alphabet->size(); index-- > 0;) {
    positions[static_cast<std::uint8_t>((*alphabet)[index])] = index;
  }
  const Value position = values.look_up(values.add_table(positions), byte, 8);
  const Value is_absent = values.apply(Operation::Equal, position, alphabet->size());
  ValueBuilder::store(
      registers + kRaxOffset,
      state.path.pin_value(is_absent) != 0
          ? make_concrete(0, 64)
          : values.apply(Operation::Add, values.extend(Operation::ZeroExtend, position, 64),
                         address));
  return true;
}

class NaiveSearch {
 public:
  NaiveSearch(TraceState& state, AddressSpace& memory, SearchFunction function)
      : state_(state), memory_(memory), function_(function) {}

  bool load_needle(std::uint64_t address, std::optional<std::uint64_t> size) {
    const std::optional<Bytes> text = load_fixed_text(memory_, address, size);
    if (!text) return false;
    needle_.assign(text->begin(), text->end() - (size ? 0 : 1));
    // Letter case outside ASCII depends on the locale.
    return function_ != SearchFunction::Strcasestr ||
           std::all_of(needle_.begin(), needle_.end(),
                       [](std::uint8_t byte) { return byte < 0x80; });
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
      if (!is_match(byte[0], needle_[matched_size++])) {
        matched_size = 0;
        ++address;
        --size;
      }
    }
    return 0;
  }

 private:
  bool is_equal(Value byte, std::uint64_t expected) {
    return state_.path.pin_value(state_.values.apply(Operation::Equal, byte, expected)) != 0;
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
  std::vector<std::uint8_t> needle_;
};

}  // namespace

std::vector<SearchEntryPoint> SearchImports::list_entry_points(const Task& task) {
  // A load can replace the mappings.
  const std::shared_ptr<const ModuleMap> owner = task.get_memory().share_modules();
  const ModuleMap& modules = *owner;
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
  if (function == SearchFunction::Strchr || function == SearchFunction::Memchr) {
    return search_alphabet(state, memory, registers, function);
  }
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
