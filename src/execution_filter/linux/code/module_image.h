#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/violation.h"
#include "execution_filter/linux/runtime/interface.h"
#include "sandbox/linux/binary/frame_table.h"
#include "sandbox/linux/binary/module_map.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

inline constexpr std::string_view kLibcModule = "libc.so.6";

// One executable or library of a build, read from its file. Offsets count from its lowest mapping.
class ModuleImage {
 public:
  explicit ModuleImage(ElfFile file);

  [[nodiscard]] const FrameTable& get_frame_table() const { return frames_; }
  // Both return the part of the range that lies in the segment at `offset`.
  [[nodiscard]] ByteView get_bytes(std::uint64_t offset, std::uint64_t length) const;
  [[nodiscard]] ByteView get_code(std::uint64_t offset, std::uint64_t length) const;
  // After an upgrade, a process may have another file of the same name.
  [[nodiscard]] bool is_loaded_at(int task_id, std::uint64_t module_base) const;

  [[nodiscard]] runtime::FrameRule find_frame_rule(std::uint64_t offset) const;
  // Returns the symbol whose address the loader stores at `offset`, or an empty string.
  [[nodiscard]] std::string_view find_import(std::uint64_t offset) const;
  [[nodiscard]] std::optional<std::uint64_t> find_export(std::string_view name) const;
  [[nodiscard]] std::vector<std::string_view> list_export_names(std::uint64_t offset) const;
  // Whether an instruction, a relocation or a data word has the address. Exports do not count. It
  // scans the whole file, and may err towards true.
  [[nodiscard]] bool is_address_taken(std::uint64_t offset) const;
  // Returns offsets inside the instructions that compute the address. It scans all code.
  [[nodiscard]] std::vector<std::uint64_t> list_code_references(std::uint64_t offset) const;
  // Returns the offset of each 32-bit field of code that, as the last of an instruction, would be a
  // displacement into `targets`. It scans all code.
  [[nodiscard]] std::vector<std::uint64_t> list_displacements(
      FrameTable::FunctionRange targets) const;
  // Returns the offset of each immediate operand that starts with `bytes`. It scans all code.
  [[nodiscard]] std::vector<std::uint64_t> list_immediates(ByteView bytes) const;

  // The cache of check_relocation.cpp: for a length, the start of each such function by its hash.
  mutable std::map<std::uint64_t, std::multimap<std::uint64_t, std::uint64_t>> function_hashes;

 private:
  struct Symbols {
    std::map<std::uint64_t, std::string_view> imports;
    std::vector<std::pair<std::string_view, std::uint64_t>> exports;
  };

  [[nodiscard]] const GElf_Phdr* find_segment(std::uint64_t offset) const;
  [[nodiscard]] const Symbols& get_symbols() const;
  [[nodiscard]] bool is_immediate_at(std::uint64_t offset) const;

  FrameTable frames_;
  std::vector<GElf_Phdr> segments_;
  std::map<std::uint64_t, ByteView> code_sections_;  // By offset.
  std::vector<ByteView> pointer_sections_;
  mutable std::optional<Symbols> symbols_;
  mutable std::map<std::uint64_t, bool> taken_addresses_;
};

// Opens the modules of one build on demand, from the descriptors that hold the running build.
class BuildImages {
 public:
  using ModuleFiles = std::map<std::string, std::shared_ptr<const FileDescriptor>>;

  explicit BuildImages(const ReplicaSpec& build);

  // Returns a copy in which `module` is `file`. It shares the other open modules.
  [[nodiscard]] std::shared_ptr<BuildImages> replace_module(
      const std::string& module, std::shared_ptr<const FileDescriptor> file) const;
  // Returns a copy that has `file` under a new alias of `module`.
  [[nodiscard]] std::shared_ptr<BuildImages> add_version(
      const std::string& module, std::shared_ptr<const FileDescriptor> file) const;
  // A file can be overwritten in place. Returns true if one has changed since it was read, and is
  // now read again. Earlier results of find_module stay allocated.
  bool forget_changed_modules();
  [[nodiscard]] const ModuleFiles& get_module_files() const { return descriptors_; }

  // Of several files with one name, the first by path has that name, and the others are "NAME#2"
  // etc.
  [[nodiscard]] std::vector<std::string> list_aliases(const std::string& module) const;
  [[nodiscard]] std::string remove_alias(const std::string& module) const;
  [[nodiscard]] std::string add_alias(std::string path) const;  // Replaces the file name.

  // The start of the module's file, by which copies are recognised.
  [[nodiscard]] ByteView read_header(const std::string& module);
  // Returns the module that `path` is, or is a copy of, or an empty string.
  [[nodiscard]] std::string identify_file(const Path& path);
  // Returns the other modules that are copies of `module`.
  [[nodiscard]] std::vector<std::string> list_copies(const std::string& module);

  // `module` is a file name, as in CodeAddress. Returns null if the build has no such ELF file.
  [[nodiscard]] const ModuleImage* find_module(const std::string& module);
  [[nodiscard]] std::optional<CodeAddress> find_export(std::string_view name);
  // /proc shows a file's current name, which an upgrade can change. The result has the build's,
  // also for a module that the task maps only as a copy under another name.
  [[nodiscard]] ModuleMap read_modules(int task_id);

 private:
  void add_module(const std::string& path, const std::shared_ptr<const FileDescriptor>& file);
  const FileMetadata& get_metadata(const std::string& module);
  // Both return the build's module that the task maps under another name, or an empty string.
  [[nodiscard]] std::string find_renamed_module(const MemoryMapping& code);
  [[nodiscard]] std::string find_copied_module(int task_id, const MemoryMapping& code,
                                               const std::vector<MemoryMapping>& mappings);

  ModuleFiles descriptors_;
  std::map<std::string, std::string> aliases_;  // By path.
  std::map<std::string, std::shared_ptr<const ModuleImage>> images_;
  std::map<std::string, std::uint64_t> replacement_inodes_;  // By module.
  struct Version {
    std::string module;
    std::uint64_t inode = 0;
  };
  std::map<std::string, Version> versions_;  // By alias.
  std::vector<std::shared_ptr<const ModuleImage>> outdated_images_;
  std::map<std::string, FileMetadata> metadata_;  // Of descriptors_, before their first use.
  std::map<std::string, Bytes> headers_;          // Likewise.
};

}  // namespace tocsin
