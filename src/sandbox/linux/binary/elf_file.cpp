#include "sandbox/linux/binary/elf_file.h"

#include <climits>

#include "platform/linux/io/open_file.h"

namespace tocsin {

Result<ElfFile> ElfFile::open(const Path& path, Elf_Cmd mode) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_regular_file(path));
  elf_version(EV_CURRENT);
  ElfFile elf;
  elf.handle_.reset(elf_begin(file.get(), mode, nullptr));
  elf.file_ = std::move(file);
  if (elf_kind(elf.get_handle()) != ELF_K_ELF) {
    return make_error("path={} is not an ELF file", path.string());
  }
  return elf;
}

std::optional<GElf_Phdr> ElfFile::find_segment(std::uint32_t type) const {
  GElf_Phdr segment{};
  for (int index = 0; gelf_getphdr(get_handle(), index, &segment) != nullptr; ++index) {
    if (segment.p_type == type) return segment;
  }
  return std::nullopt;
}

std::optional<GElf_Shdr> ElfFile::find_section(std::string_view name) const {
  std::size_t names_index = 0;
  if (elf_getshdrstrndx(get_handle(), &names_index) != 0) return std::nullopt;
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(get_handle(), section)) != nullptr;) {
    GElf_Shdr header{};
    gelf_getshdr(section, &header);
    const char* const section_name = elf_strptr(get_handle(), names_index, header.sh_name);
    if (section_name != nullptr && section_name == name) return header;
  }
  return std::nullopt;
}

ByteView ElfFile::get_content(std::uint64_t file_offset, std::uint64_t length) const {
  std::size_t file_bytes = 0;
  const char* const content = elf_rawfile(get_handle(), &file_bytes);
  if (content == nullptr || file_offset > file_bytes) return {};
  return ByteView(content, file_bytes).substr(file_offset, length);
}

ByteView ElfFile::get_section_content(std::string_view name) const {
  const GElf_Shdr section = find_section(name).value_or(GElf_Shdr{});
  return get_content(section.sh_offset, section.sh_size);
}

std::string ElfFile::read_interpreter() const {
  const auto segment = find_segment(PT_INTERP);
  if (!segment) return {};
  const Bytes content = read_open_file(file_.get(), segment->p_offset, PATH_MAX).value_or("");
  return content.substr(0, content.find('\0'));
}

}  // namespace tocsin
