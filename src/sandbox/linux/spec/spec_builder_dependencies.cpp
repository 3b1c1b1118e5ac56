// The members of ReplicaSpecBuilder that add a program's loader, libraries and interpreter.

#include <sys/stat.h>

#include <array>

#include "common/digest.h"
#include "common/text.h"
#include "sandbox/linux/binary/elf_file.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/library_listing.h"
#include "sandbox/linux/spec/spec_builder.h"

namespace tocsin {
namespace {

constexpr const char* kSystemLoader = "/lib64/ld-linux-x86-64.so.2";
// libc and PAM read these on demand. They differ between hosts with one build, even if listed.
constexpr std::array kHostSpecificPaths = {
    "/etc/group",         "/etc/hosts", "/etc/hosts.allow", "/etc/hosts.deny",
    "/etc/nsswitch.conf", "/etc/pam.d", "/etc/passwd",      "/etc/shells"};
// For iconv, setlocale, gettext and tzset.
constexpr std::array kLibcDirectories = {"/usr/lib/x86_64-linux-gnu/gconv", "/usr/lib64/gconv",
                                         "/usr/lib/locale", "/usr/share/locale",
                                         "/usr/share/zoneinfo"};
// nsswitch.conf and resolv.conf are omitted: they select servers that a replica cannot reach.
constexpr std::array kLibcFiles = {
    "/etc/ethers",       "/etc/gai.conf",  "/etc/group",    "/etc/host.conf", "/etc/hosts",
    "/etc/locale.alias", "/etc/localtime", "/etc/networks", "/etc/passwd",    "/etc/protocols",
    "/etc/rpc",          "/etc/services",  "/etc/shells"};
// A replica skips them, but some runtimes look a shell up before they call execve.
constexpr std::array kShells = {"/bin/sh", "/usr/bin/sh", "/bin/bash", "/usr/bin/bash"};
// For pthread_exit, pthread_cancel and backtrace.
constexpr const char* kUnwindLibrary = "/lib/x86_64-linux-gnu/libgcc_s.so.1";

}  // namespace

void ReplicaSpecBuilder::add_libc_runtime_files() {
  const auto resolve_public_path = [](const Path& path) {
    std::error_code error;
    const Path target = std::filesystem::canonical(path, error);
    return !error && is_world_readable(target, read_file_metadata(target).mode)
               ? std::optional(target)
               : std::nullopt;
  };
  for (const char* path : kLibcDirectories) {
    const std::optional<Path> directory = resolve_public_path(path);
    if (directory && insert_runtime_directory(*directory)) add_symlinks(path);
  }
  for (const char* path : kLibcFiles) {
    if (resolve_public_path(path) &&
        !is_within_any_directory(add_symlinks(path).native(), spec_.runtime_directories)) {
      std::ignore = add_file(path, FileRole::Support);
    }
  }
  for (const char* path : kShells) {
    if (resolve_public_path(path) && !spec_.files.contains(add_symlinks(path)))
      std::ignore = add_file(path, FileRole::Support);
  }
  std::ignore = add_file(kUnwindLibrary, FileRole::Support);
}

Result<> ReplicaSpecBuilder::add_program(const Path& path, FileDescriptor file) {
  const auto executable = ElfFile::open(fmt::format("/proc/self/fd/{}", file.get()));
  const std::string loader = executable ? executable->read_interpreter() : "";
  TOCSIN_RETURN_IF_ERROR(add_open_file(path, std::move(file), FileRole::Code));
  add_runtime_directory(path);
  if (loader.empty()) return {};
  TOCSIN_ASSIGN_OR_RETURN(loader_file, open_regular_file(spec_.working_directory / Path(loader)));
  if (!is_elf_file(loader_file.get())) return make_error("loader={} is no ELF file", loader);
  return add_open_file(loader, std::move(loader_file), FileRole::Code);
}

Result<> ReplicaSpecBuilder::add_library(const Path& path, FileDescriptor file) {
  const FileRole role = is_libc_plugin(path) ? FileRole::Support : FileRole::Code;
  Result<> added = add_open_file(path, std::move(file), role);
  add_runtime_directory(path);  // Sessions may load other modules of the same package.
  return added;
}

Result<> ReplicaSpecBuilder::add_extracted_library(FileDescriptor file) {
  TOCSIN_ASSIGN_OR_RETURN(content, read_open_file(file.get(), 0, kMaxCopiedFileBytes));
  const std::string path =
      fmt::format("/.extracted/copy-{}.so", compute_sha256(content).to_hex().substr(0, 16));
  if (spec_.files.contains(path)) return {};
  // The service may overwrite its file at the next start.
  TOCSIN_ASSIGN_OR_RETURN(copy, create_memory_file(content));
  TOCSIN_RETURN_IF_ERROR(insert_file(path, std::move(copy), FileRole::Code));
  source_metadata_[path] = {};  // No such path is on disk.
  return {};
}

Result<> ReplicaSpecBuilder::add_file_with_dependencies(const Path& path) {
  const Path canonical_path = add_symlinks(path);
  const auto existing = spec_.files.find(canonical_path);
  if (existing != spec_.files.end() && existing->second.role != FileRole::Support) return {};
  if (const auto elf = ElfFile::open(canonical_path)) {
    TOCSIN_RETURN_IF_ERROR(add_file(canonical_path, FileRole::Code));
    const std::string loader = elf->read_interpreter();
    if (!loader.empty()) return add_libraries(canonical_path, loader);
    const bool is_library = canonical_path.filename().native().find(".so") != std::string::npos;
    // A plug-in may depend on a library that only its host program can locate.
    if (is_library) std::ignore = add_libraries(canonical_path, kSystemLoader);
    return {};
  }
  TOCSIN_RETURN_IF_ERROR(
      add_file(canonical_path, is_within_any_directory(canonical_path.native(), kHostSpecificPaths)
                                   ? FileRole::Support
                                   : FileRole::Configuration));
  const ReplicaFile& file = spec_.files.at(canonical_path);
  if (!file.is_executable || !file.content.starts_with("#!")) return {};
  return add_interpreter(ByteView(file.content).substr(0, file.content.find('\n')));
}

void ReplicaSpecBuilder::add_requested_library(const Path& path) {
  const auto add_new_library = [this](const Path& library) {
    auto file = open_regular_file(library);
    if (!file || !is_shared_library(file->get()) || !is_deployed(file->get())) return false;
    const Path canonical_path = read_descriptor_path(file->get());
    if (is_within_any_directory(canonical_path.native(), private_paths_)) return false;
    // An upload of an earlier run often shows by its mode: only the service's user can read it.
    struct stat status {};
    if (fstat(file->get(), &status) != 0 ||
        (status.st_uid == spec_.user_id && (status.st_mode & (S_IXUSR | S_IRGRP | S_IROTH)) == 0))
      return false;
    add_symlinks(library);
    if (has_library(spec_, canonical_path)) return false;
    add_runtime_directory(library);
    return add_open_file(library, std::move(*file), FileRole::Code).has_value();
  };
  if (auto file = open_regular_file(path);
      file && has_code_name(path) && !is_elf_file(file->get())) {
    if (!add_runtime_directory(path) && is_deployed(file->get()) &&
        is_program_text(spec_, read_descriptor_path(file->get()), file->get()))
      std::ignore = add_open_file(path, std::move(*file), FileRole::Support);
    return;
  }
  if (!add_new_library(path) || spec_.has_own_root) return;
  // A dependency that only the service can locate is requested after the next replay.
  for (const Path& library :
       list_libraries(path, kSystemLoader, spec_.settings.limits.startup_timeout)
           .value_or(std::vector<Path>())) {
    if (!spec_.symlinks.contains(add_symlinks(library.parent_path()) / library.filename()))
      add_new_library(library);
  }
}

Result<> ReplicaSpecBuilder::add_libraries(const Path& path, const std::string& loader) {
  // A container's loader must run only in a sandbox, whose start then shows the libraries.
  if (spec_.has_own_root) return add_file(loader, FileRole::Code);
  TOCSIN_ASSIGN_OR_RETURN(libraries,
                          list_libraries(path, loader, spec_.settings.limits.startup_timeout));
  for (const Path& library : libraries) TOCSIN_RETURN_IF_ERROR(add_file(library, FileRole::Code));
  std::ignore = add_file("/etc/ld.so.cache", FileRole::Support);  // The loader works without it.
  return add_file(loader, FileRole::Code);
}

Result<> ReplicaSpecBuilder::add_interpreter(std::string_view first_line) {
  const std::vector<std::string> words = split_words(first_line.substr(2), " \t");
  if (words.empty()) return {};
  TOCSIN_RETURN_IF_ERROR(add_file_with_dependencies(words[0]));
  if (!words[0].ends_with("/env") || words.size() != 2) return {};
  TOCSIN_ASSIGN_OR_RETURN(interpreter, find_program(words[1], spec_));
  return add_file_with_dependencies(interpreter);
}

}  // namespace tocsin
