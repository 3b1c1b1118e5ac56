#include "execution_filter/linux/code/module_image.h"

#include <dwarf.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>

#include "execution_filter/linux/code/instruction.h"
#include "platform/linux/io/open_file.h"
#include "sandbox/linux/binary/module_map.h"

namespace tocsin {
namespace {

// The first page has the program headers and the build ID.
constexpr std::uint64_t kHeaderBytes = 1024;
constexpr std::size_t kMaxCachedAddressCount = 65536;
// runtime::Register for each DWARF register number of the System V x86-64 ABI.
constexpr std::array<runtime::Register, 16> kRegisters = {0, 2, 1,  3,  6,  7,  5,  4,
                                                          8, 9, 10, 11, 12, 13, 14, 15};

template <typename Value>
Value load_value(ByteView content, std::size_t position) {
  Value value{};
  std::memcpy(&value, content.data() + position, sizeof(value));
  return value;
}

template <typename Entry>
std::vector<Entry> read_table(const ElfFile& file, std::string_view section_name) {
  const ByteView content = file.get_section_content(section_name);
  std::vector<Entry> entries(content.size() / sizeof(Entry));
  content.copy(reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(Entry));
  return entries;
}

bool can_hold_pointers(const ElfFile& file, const GElf_Shdr& section) {
  constexpr std::array<GElf_Word, 5> kTypes = {SHT_PROGBITS, SHT_RELA, SHT_DYNAMIC, SHT_INIT_ARRAY,
                                               SHT_FINI_ARRAY};
  return (section.sh_flags & SHF_ALLOC) != 0 && section.sh_size != 0 &&
         std::ranges::count(kTypes, section.sh_type) != 0 &&
         section.sh_addr != file.find_section(".eh_frame").value_or(GElf_Shdr{}).sh_addr;
}

// Accepts a register plus an offset, and the word at that address, which realigned frames use.
runtime::Operand convert_frame_address(std::span<const Dwarf_Op> operations) {
  if (operations.size() == 1 && operations[0].atom == DW_OP_bregx &&
      operations[0].number < kRegisters.size()) {
    return {static_cast<std::int64_t>(operations[0].number2), kRegisters[operations[0].number]};
  }
  if (operations.size() == 2 && operations[0].atom == DW_OP_breg6 &&
      operations[1].atom == DW_OP_deref) {
    return {.displacement = static_cast<std::int64_t>(operations[0].number),
            .base = runtime::kRbp,
            .is_indirect = true};
  }
  return {};
}

bool is_same_file(const MemoryMapping& first, const MemoryMapping& second) {
  return first.inode == second.inode && first.device == second.device;
}

}  // namespace

ModuleImage::ModuleImage(ElfFile file) : frames_(std::move(file)) {
  GElf_Phdr segment{};
  for (int index = 0; gelf_getphdr(frames_.get_file().get_handle(), index, &segment); ++index) {
    if (segment.p_type == PT_LOAD) segments_.push_back(segment);
  }
  const ElfFile& elf = frames_.get_file();
  for (Elf_Scn* handle = nullptr; (handle = elf_nextscn(elf.get_handle(), handle)) != nullptr;) {
    GElf_Shdr section{};
    gelf_getshdr(handle, &section);
    if ((section.sh_flags & SHF_EXECINSTR) != 0) {
      code_sections_[section.sh_addr - frames_.get_link_address()] =
          elf.get_content(section.sh_offset, section.sh_size);
    } else if (can_hold_pointers(elf, section)) {
      const ByteView content = elf.get_content(section.sh_offset, section.sh_size);
      const bool is_relocated = frames_.get_link_address() == 0;
      pointer_sections_.push_back(
          content.substr(is_relocated ? std::min(-section.sh_addr % 8, content.size()) : 0));
    }
  }
}

const GElf_Phdr* ModuleImage::find_segment(std::uint64_t offset) const {
  const auto segment = std::ranges::find_if(segments_, [&](const GElf_Phdr& candidate) {
    return frames_.get_link_address() + offset - candidate.p_vaddr < candidate.p_filesz;
  });
  return segment == segments_.end() ? nullptr : &*segment;
}

ByteView ModuleImage::get_bytes(std::uint64_t offset, std::uint64_t length) const {
  const GElf_Phdr* const segment = find_segment(offset);
  if (segment == nullptr) return {};
  const std::uint64_t position = frames_.get_link_address() + offset - segment->p_vaddr;
  return frames_.get_file().get_content(segment->p_offset + position,
                                        std::min(length, segment->p_filesz - position));
}

ByteView ModuleImage::get_code(std::uint64_t offset, std::uint64_t length) const {
  const GElf_Phdr* const segment = find_segment(offset);
  return segment != nullptr && (segment->p_flags & PF_X) != 0 ? get_bytes(offset, length) : "";
}

bool ModuleImage::is_loaded_at(int task_id, std::uint64_t module_base) const {
  const ByteView header = get_bytes(0, kHeaderBytes);
  return read_task_memory(task_id, module_base, header.size()) == header;
}

runtime::FrameRule ModuleImage::find_frame_rule(std::uint64_t offset) const {
  const FrameTable::Rules rules = frames_.find_rules(offset);
  Dwarf_Op* operations = nullptr;
  std::size_t count = 0;
  if (!rules || dwarf_frame_cfa(rules.get(), &operations, &count) != 0) return {};
  runtime::FrameRule rule{convert_frame_address({operations, count})};
  const bool is_realigned = rule.frame_address.is_indirect;
  rule.first_saved_offset =
      is_realigned ? static_cast<std::int32_t>(rule.frame_address.displacement) : -8;
  for (std::size_t index = 0; index < rule.saved_offsets.size() && !is_realigned; ++index) {
    std::array<Dwarf_Op, 3> storage{};
    const auto number =
        std::ranges::find(kRegisters, runtime::kCalleeSavedRegisters[index]) - kRegisters.begin();
    if (dwarf_frame_register(rules.get(), static_cast<int>(number), storage.data(), &operations,
                             &count) == 0 &&
        count == 2 && operations[0].atom == DW_OP_call_frame_cfa &&
        operations[1].atom == DW_OP_plus_uconst) {
      rule.saved_offsets[index] = static_cast<std::int32_t>(operations[1].number);
    }
  }
  while (std::ranges::count(rule.saved_offsets, rule.first_saved_offset - 8) != 0) {
    rule.first_saved_offset -= 8;
  }
  return rule;
}

const ModuleImage::Symbols& ModuleImage::get_symbols() const {
  if (symbols_) return *symbols_;
  symbols_.emplace();
  const ElfFile& file = frames_.get_file();
  const auto table = read_table<Elf64_Sym>(file, ".dynsym");
  const auto get_name = [names = file.get_section_content(".dynstr")](const Elf64_Sym& symbol) {
    const ByteView tail = names.substr(std::min<std::size_t>(symbol.st_name, names.size()));
    return tail.substr(0, tail.find('\0'));
  };
  for (const Elf64_Sym& symbol : table) {
    // An undefined symbol has a value if its PLT entry is the function's canonical address.
    if (symbol.st_value == 0) continue;
    symbols_->exports.emplace_back(get_name(symbol), symbol.st_value - frames_.get_link_address());
  }
  for (const std::string_view section_name : {".rela.plt", ".rela.dyn"}) {
    for (const Elf64_Rela& relocation : read_table<Elf64_Rela>(file, section_name)) {
      const std::uint64_t type = ELF64_R_TYPE(relocation.r_info);
      const std::uint64_t symbol_index = ELF64_R_SYM(relocation.r_info);
      if ((type == R_X86_64_JUMP_SLOT || type == R_X86_64_GLOB_DAT) &&
          symbol_index < table.size()) {
        symbols_->imports[relocation.r_offset - frames_.get_link_address()] =
            get_name(table[symbol_index]);
      }
      if (type != R_X86_64_IRELATIVE) continue;
      // libc calls its own memcpy through the resolver that it exports under that name.
      for (const Elf64_Sym& symbol : table) {
        if (std::cmp_equal(symbol.st_value, relocation.r_addend) &&
            !get_name(symbol).starts_with("__")) {
          symbols_->imports[relocation.r_offset - frames_.get_link_address()] = get_name(symbol);
        }
      }
    }
  }
  return *symbols_;
}

std::string_view ModuleImage::find_import(std::uint64_t offset) const {
  const auto entry = get_symbols().imports.find(offset);
  return entry == get_symbols().imports.end() ? "" : entry->second;
}

std::optional<std::uint64_t> ModuleImage::find_export(std::string_view name) const {
  for (const auto& [export_name, offset] : get_symbols().exports) {
    if (export_name == name) return offset;
  }
  return std::nullopt;
}

std::vector<std::string_view> ModuleImage::list_export_names(std::uint64_t offset) const {
  std::vector<std::string_view> names;
  for (const auto& [name, export_offset] : get_symbols().exports) {
    if (export_offset == offset) names.push_back(name);
  }
  return names;
}

bool ModuleImage::is_immediate_at(std::uint64_t offset) const {
  auto [position, end] = frames_.find_function(offset);
  while (const auto instruction =
             decode_instruction(get_code(position, end - position), position)) {
    position = instruction->get_end();
    if (position > offset) return instruction->immediate.data() == get_code(offset, 1).data();
  }
  return true;
}

std::vector<std::uint64_t> ModuleImage::list_immediates(ByteView bytes) const {
  std::vector<std::uint64_t> offsets;
  for (const auto& [begin, code] : code_sections_) {
    for (std::size_t index = 0; (index = code.find(bytes, index + 1)) != ByteView::npos;) {
      if (is_immediate_at(begin + index)) offsets.push_back(begin + index);
    }
  }
  return offsets;
}

std::vector<std::uint64_t> ModuleImage::list_code_references(std::uint64_t offset) const {
  const std::uint64_t address = frames_.get_link_address() + offset;
  std::vector<std::uint64_t> references;
  if (address != offset)
    references = list_immediates({reinterpret_cast<const char*>(&address), sizeof(std::uint32_t)});
  // lea with a RIP-relative operand: the opcode, ModRM and a 32-bit displacement.
  constexpr std::size_t kLeaBytes = 6;
  for (const auto& [begin, code] : code_sections_) {
    for (std::size_t index = code.find('\x8d');
         index != ByteView::npos && index + kLeaBytes <= code.size();
         index = code.find('\x8d', index + 1)) {
      if ((code[index + 1] & 0xc7) == 0x05 &&
          begin + index + kLeaBytes + load_value<std::int32_t>(code, index + 2) == offset) {
        references.push_back(begin + index);
      }
    }
  }
  return references;
}

std::vector<std::uint64_t> ModuleImage::list_displacements(
    FrameTable::FunctionRange targets) const {
  std::vector<std::uint64_t> offsets;
  for (const auto& [begin, code] : code_sections_) {
    for (std::size_t index = 0; index + sizeof(std::int32_t) <= code.size(); ++index) {
      const std::uint64_t target =
          begin + index + sizeof(std::int32_t) + load_value<std::int32_t>(code, index);
      if (target - targets.first < targets.second - targets.first) offsets.push_back(begin + index);
    }
  }
  return offsets;
}

bool ModuleImage::is_address_taken(std::uint64_t offset) const {
  if (taken_addresses_.size() == kMaxCachedAddressCount) taken_addresses_.clear();
  const auto [entry, is_new] = taken_addresses_.try_emplace(offset);
  if (!is_new) return entry->second;
  const std::uint64_t address = frames_.get_link_address() + offset;
  // A packed structure has pointers at any offset. Position-independent code has a relocation for
  // each, whose addend is aligned; there, small integers would match at other offsets by chance.
  // They also match an address that has only one nonzero byte.
  const bool is_distinctive =
      address != offset && std::ranges::count(std::bit_cast<std::array<char, 8>>(address), 0) < 7;
  const std::size_t stride = is_distinctive ? 1 : sizeof(address);
  const auto has_pointer = [&](ByteView content) {
    for (std::size_t index = 0; index + sizeof(address) <= content.size(); index += stride) {
      if (load_value<std::uint64_t>(content, index) == address) return true;
    }
    return false;
  };
  return entry->second = std::ranges::any_of(pointer_sections_, has_pointer) ||
                         !list_code_references(offset).empty();
}

BuildImages::BuildImages(const ReplicaSpec& build) {
  for (const auto& [path, file] : build.files) {
    if (file.descriptor) add_module(path, file.descriptor);
  }
}

void BuildImages::add_module(const std::string& path,
                             const std::shared_ptr<const FileDescriptor>& file) {
  const std::string name = get_module_name({.path = path});
  if (descriptors_.emplace(name, file).second) return;
  const std::string alias = fmt::format("{}#{}", name, list_aliases(name).size() + 2);
  descriptors_.emplace(alias, file);
  aliases_[path] = alias;
}

std::vector<std::string> BuildImages::list_aliases(const std::string& module) const {
  std::vector<std::string> aliases;
  for (const auto& [path, alias] : aliases_) {
    if (get_module_name({.path = path}) == module) aliases.push_back(alias);
  }
  for (const auto& [alias, version] : versions_) {
    if (version.module == module) aliases.push_back(alias);
  }
  return aliases;
}

std::string BuildImages::remove_alias(const std::string& module) const {
  for (const auto& [path, alias] : aliases_) {
    if (alias == module) return get_module_name({.path = path});
  }
  return versions_.contains(module) ? versions_.at(module).module : module;
}

std::string BuildImages::add_alias(std::string path) const {
  const auto alias = aliases_.find(path);
  if (alias == aliases_.end()) return path;
  return Path(path).replace_filename(alias->second);
}

std::shared_ptr<BuildImages> BuildImages::replace_module(
    const std::string& module, std::shared_ptr<const FileDescriptor> file) const {
  auto copy = std::make_shared<BuildImages>(*this);
  copy->replacement_inodes_[module] = read_file_metadata(file->get()).inode;
  copy->descriptors_[module] = std::move(file);
  copy->images_.erase(module);
  copy->metadata_.erase(module);
  copy->headers_.erase(module);
  return copy;
}

std::shared_ptr<BuildImages> BuildImages::add_version(
    const std::string& module, std::shared_ptr<const FileDescriptor> file) const {
  auto copy = std::make_shared<BuildImages>(*this);
  const Version version{remove_alias(module), read_file_metadata(file->get()).inode};
  const std::string alias = fmt::format("{}#inode{}", version.module, version.inode);
  copy->versions_[alias] = version;
  copy->descriptors_[alias] = std::move(file);
  return copy;
}

const FileMetadata& BuildImages::get_metadata(const std::string& module) {
  const auto [entry, is_new] = metadata_.try_emplace(module);
  if (is_new) entry->second = read_file_metadata(descriptors_.at(module)->get());
  return entry->second;
}

bool BuildImages::forget_changed_modules() {
  bool has_changed = false;
  for (auto& [module, metadata] : metadata_) {
    if (!images_.contains(module) && !headers_.contains(module)) continue;
    const FileMetadata current = read_file_metadata(descriptors_.at(module)->get());
    if (std::exchange(metadata, current) == current) continue;
    has_changed = true;
    headers_.erase(module);
    if (auto image = images_.extract(module)) outdated_images_.push_back(std::move(image.mapped()));
  }
  return has_changed;
}

const ModuleImage* BuildImages::find_module(const std::string& module) {
  const auto descriptor = descriptors_.find(module);
  if (descriptor == descriptors_.end()) return nullptr;
  const auto [entry, is_new] = images_.try_emplace(module);
  if (is_new) {
    get_metadata(module);
    if (auto file = ElfFile::open(fmt::format("/proc/self/fd/{}", descriptor->second->get()))) {
      entry->second = std::make_shared<const ModuleImage>(std::move(*file));
    }
  }
  return entry->second.get();
}

ModuleMap BuildImages::read_modules(int task_id) {
  std::vector<MemoryMapping> mappings = read_memory_mappings(task_id);
  for (MemoryMapping& mapping : mappings) {
    mapping.path = add_alias(std::move(mapping.path));
    for (const auto& [alias, version] : versions_) {
      if (mapping.inode == version.inode &&
          remove_alias(get_module_name(mapping)) == version.module)
        mapping.path = Path(mapping.path).replace_filename(alias);
    }
    for (const auto& [module, inode] : replacement_inodes_) {
      if (mapping.inode != inode && get_module_name(mapping) == module) mapping.path += " (other)";
    }
  }
  for (const MemoryMapping& code : mappings) {
    if (!code.is_executable || code.inode == 0 || descriptors_.contains(get_module_name(code)))
      continue;
    std::string module = find_renamed_module(code);
    if (module.empty()) module = find_copied_module(task_id, code, mappings);
    if (module.empty()) continue;
    for (MemoryMapping& mapping : mappings) {
      if (is_same_file(mapping, code)) mapping.path = Path(mapping.path).replace_filename(module);
    }
  }
  return ModuleMap(std::move(mappings));
}

std::string BuildImages::find_renamed_module(const MemoryMapping& code) {
  for (const auto& [module, descriptor] : descriptors_) {
    const FileMetadata& file = get_metadata(module);
    // On btrfs and overlayfs, a mapping has another device number than its file.
    if (file.inode == code.inode &&
        (file.device == code.device || file.is_same_file(read_file_metadata(code.path))))
      return module;
  }
  return {};
}

std::string BuildImages::find_copied_module(int task_id, const MemoryMapping& code,
                                            const std::vector<MemoryMapping>& mappings) {
  const auto first = std::ranges::find_if(mappings, std::bind_front(is_same_file, code));
  const Bytes header = read_task_memory(task_id, first->start, kHeaderBytes);
  if (!header.starts_with(ELFMAG)) return {};
  for (const auto& [module, descriptor] : descriptors_) {
    if (read_header(module) == header) return module;
  }
  return {};
}

std::string BuildImages::identify_file(const Path& path) {
  const auto file = open_regular_file(path);
  const Bytes header = file ? read_open_file(file->get(), 0, kHeaderBytes).value_or("") : "";
  if (!header.starts_with(ELFMAG)) return {};
  for (const auto& [module, descriptor] : descriptors_) {
    if (read_header(module) == header) return module;
  }
  return {};
}

ByteView BuildImages::read_header(const std::string& module) {
  get_metadata(module);
  Bytes& header = headers_[module];
  if (header.empty())
    header = read_open_file(descriptors_.at(module)->get(), 0, kHeaderBytes).value_or("");
  return header;
}

std::vector<std::string> BuildImages::list_copies(const std::string& module) {
  std::vector<std::string> copies;
  for (const auto& [other, descriptor] : descriptors_) {
    if (other != module && read_header(other) == read_header(module)) copies.push_back(other);
  }
  return copies;
}

std::optional<CodeAddress> BuildImages::find_export(std::string_view name) {
  for (const auto& [module, descriptor] : descriptors_) {
    const ModuleImage* const image = find_module(module);
    if (const auto offset = image ? image->find_export(name) : std::nullopt)
      return CodeAddress{module, *offset};
  }
  return std::nullopt;
}

}  // namespace tocsin
