#pragma once

#include <optional>
#include <vector>

#include "binding/configuration_values.h"
#include "sandbox/linux/binary/elf_file.h"
#include "sandbox/linux/spec/replica_spec.h"

// The texts of a build, which tell what is secret in a request and what every host has.
namespace tocsin {

// As ReplayBackend::list_configuration_texts. The result refers to `spec`.
[[nodiscard]] std::vector<binding::ConfigurationText> list_configuration_texts(
    const ReplicaSpec& spec);

// As ReplayBackend::list_shared_texts.
[[nodiscard]] std::vector<binding::ConfigurationText> list_shared_texts(const ReplicaSpec& spec);

// As ReplayBackend::is_file_name. An extension is optional.
[[nodiscard]] bool has_file_name(const ReplicaSpec& spec, ByteView name);

// Searches the constants of a build. Files are mapped at their first search. `spec` must outlive
// it.
class CodeWords {
 public:
  explicit CodeWords(const ReplicaSpec& spec);

  // These are as in ReplayBackend.
  [[nodiscard]] bool is_code_word(ByteView word, bool includes_c_library);
  [[nodiscard]] bool is_program_word(ByteView word);
  [[nodiscard]] bool is_program_constant(ByteView word);

 private:
  struct CodeFile {
    const std::string* path = nullptr;
    const ReplicaFile* file = nullptr;
    bool is_library = false;
    bool is_mapped = false;
    std::optional<ElfFile> elf{};
    std::vector<ByteView> searched_parts{};  // Empty unless `elf` is set.
  };

  [[nodiscard]] static bool has_word(CodeFile& code, ByteView word);

  std::vector<CodeFile> files_;
  std::size_t program_file_count_ = 0;  // The first of files_.
};

}  // namespace tocsin
