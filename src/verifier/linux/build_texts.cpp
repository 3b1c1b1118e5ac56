#include "verifier/linux/build_texts.h"

#include <algorithm>
#include <span>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/spec/host_paths.h"

namespace tocsin {
namespace {

// The constants of a larger file, such as a runtime, would take longer than a replay to search.
constexpr std::size_t kMaxSearchedBytes = std::size_t{16} << 20;
// is_program_word takes about 0.3 ms for each MiB.
constexpr std::uint64_t kMaxProgramBytes = std::uint64_t{4} << 20;

bool is_package_file(std::string_view path, const ReplicaFile& file) {
  return path.starts_with("/usr/") && !path.starts_with("/usr/local/") && !file.is_private;
}

// Debian's modules for Node have megabytes of data, and a replica gets them all.
bool is_module_data(std::string_view path, const ReplicaFile& file) {
  return path.starts_with("/usr/share/nodejs/") && !file.is_private;
}

std::uint64_t read_size_bytes(const ReplicaFile& file) {
  return file.descriptor ? read_file_metadata(file.descriptor->get()).size_bytes
                         : file.content.size();
}

}  // namespace

std::vector<binding::ConfigurationText> list_configuration_texts(const ReplicaSpec& spec) {
  auto texts = binding::describe_command_texts(spec.arguments, spec.environment);
  // The number of values is limited, so the files that are least likely to hold a secret come last.
  for (const bool is_packaged : {false, true}) {
    for (const auto& [path, file] : spec.files) {
      const bool is_service_file =
          file.role != FileRole::Code && (file.role != FileRole::Support || file.is_private);
      if (is_service_file && !file.descriptor && is_package_file(path, file) == is_packaged &&
          !is_module_data(path, file) && !binding::is_code_file(path, file.content))
        texts.push_back({path.substr(path.rfind('/') + 1), file.content, file.is_private});
    }
  }
  return texts;
}

std::vector<binding::ConfigurationText> list_shared_texts(const ReplicaSpec& spec) {
  constexpr std::size_t kMaxTextBytes = std::size_t{8} << 10;
  std::vector<binding::ConfigurationText> texts;
  for (const auto& [path, file] : spec.files) {
    if (file.role == FileRole::Support && !file.is_private && path.starts_with("/etc/") &&
        !path.starts_with("/etc/ssl/") && file.content.size() <= kMaxTextBytes &&
        !binding::is_code_file(path, file.content))
      texts.push_back({path.substr(path.rfind('/') + 1), file.content});
  }
  return texts;
}

bool has_file_name(const ReplicaSpec& spec, ByteView name) {
  const auto has_name = [&](const auto& entry) {
    const ByteView file_name = ByteView(entry.first).substr(entry.first.rfind('/') + 1);
    return file_name == name || file_name.substr(0, file_name.rfind('.')) == name;
  };
  return std::ranges::any_of(spec.files, has_name) ||
         std::ranges::any_of(spec.data_files, has_name);
}

CodeWords::CodeWords(const ReplicaSpec& spec) {
  // The service's own files come first, because they hold most of its words.
  std::vector<CodeFile> other_files;
  std::uint64_t program_bytes = 0;
  for (const auto& [path, file] : spec.files) {
    if (file.is_private || (file.role != FileRole::Code && file.role != FileRole::Configuration))
      continue;
    const bool is_own = path == spec.program ||
                        (path.find(".so.") == std::string::npos && !is_package_file(path, file));
    const std::uint64_t size_bytes = is_own ? read_size_bytes(file) : 0;
    const bool is_program = is_own && program_bytes + size_bytes <= kMaxProgramBytes;
    if (is_program) program_bytes += size_bytes;
    (is_program ? files_ : other_files).push_back({&path, &file, has_library_name(path)});
  }
  program_file_count_ = files_.size();
  std::ranges::stable_sort(other_files, {}, &CodeFile::is_library);
  std::ranges::move(other_files, std::back_inserter(files_));
}

bool CodeWords::is_code_word(ByteView word, bool includes_c_library) {
  return std::ranges::any_of(files_, [&](CodeFile& code) {
    return (includes_c_library || !code.path->ends_with("/libc.so.6")) && has_word(code, word);
  });
}

bool CodeWords::is_program_word(ByteView word) {
  return std::ranges::any_of(std::span(files_).first(program_file_count_),
                             [&](CodeFile& code) { return has_word(code, word); });
}

bool CodeWords::is_program_constant(ByteView word) {
  return std::ranges::any_of(std::span(files_).first(program_file_count_), [&](CodeFile& code) {
    if (has_word(code, word)) return true;
    return code.elf && binding::has_compiled_word(code.elf->get_section_content(".text"),
                                                  code.elf->get_section_content(".rodata"), word);
  });
}

bool CodeWords::has_word(CodeFile& code, ByteView word) {
  const auto is_in_text = [&](ByteView text) {
    return binding::has_code_word(text.substr(0, kMaxSearchedBytes), word, code.is_library);
  };
  const auto is_in_content = [&](ByteView content) {
    return binding::is_code_file(*code.path, content) && is_in_text(content);
  };
  if (!code.file->descriptor) return is_in_content(code.file->content);
  const int descriptor = code.file->descriptor->get();
  if (!std::exchange(code.is_mapped, true)) {
    if (auto elf = ElfFile::open(fmt::format("/proc/self/fd/{}", descriptor))) {
      code.elf = std::move(*elf);
      // A compiler turns a short constant into the operand of an instruction, but only a word with
      // delimiters counts in a library.
      code.searched_parts = {code.elf->get_content(0, UINT64_MAX)};
      if (code.is_library && code.elf->find_section(".rodata")) {
        code.searched_parts.clear();
        for (const char* const name : {".rodata", ".dynstr", ".data"})
          code.searched_parts.push_back(code.elf->get_section_content(name));
      }
    }
  }
  return code.elf ? std::ranges::any_of(code.searched_parts, is_in_text)
                  : is_in_content(read_open_file(descriptor, 0, kMaxSearchedBytes).value_or(""));
}

}  // namespace tocsin
