#pragma once

#include <gelf.h>

#include <memory>
#include <optional>
#include <string>

#include "platform/files.h"

namespace tocsin {

// An ELF file opened with libelf.
class ElfFile {
 public:
  [[nodiscard]] static Result<ElfFile> open(const Path& path, Elf_Cmd mode = ELF_C_READ_MMAP);

  [[nodiscard]] Elf* get_handle() const { return handle_.get(); }
  // Returns the first program header of a PT_* type.
  [[nodiscard]] std::optional<GElf_Phdr> find_segment(std::uint32_t type) const;
  [[nodiscard]] std::optional<GElf_Shdr> find_section(std::string_view name) const;
  // Returns the part of the range that the file holds.
  [[nodiscard]] ByteView get_content(std::uint64_t file_offset, std::uint64_t length) const;
  [[nodiscard]] ByteView get_section_content(std::string_view name) const;
  // Returns the dynamic loader's path, which is empty for a static executable or a library.
  [[nodiscard]] std::string read_interpreter() const;

 private:
  FileDescriptor file_;
  std::unique_ptr<Elf, decltype(&elf_end)> handle_{nullptr, elf_end};
};

}  // namespace tocsin
