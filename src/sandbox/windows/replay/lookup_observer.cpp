#include "sandbox/windows/replay/lookup_observer.h"

#include <winternl.h>

#include <algorithm>
#include <sstream>

#include "platform/windows/io/open_file.h"
#include "sandbox/opaque_replica_spec.h"

namespace tocsin {
namespace {

// Each function with the register that holds its OBJECT_ATTRIBUTES. The loader calls them too.
constexpr std::array<std::pair<const char*, DWORD64 CONTEXT::*>, 4> kLookupFunctions = {
    {{"NtCreateFile", &CONTEXT::R8},
     {"NtOpenFile", &CONTEXT::R8},
     {"NtQueryAttributesFile", &CONTEXT::Rcx},
     {"NtQueryFullAttributesFile", &CONTEXT::Rcx}}};

constexpr ACCESS_MASK kReadAccess = GENERIC_ALL | GENERIC_READ | FILE_READ_DATA;
constexpr ACCESS_MASK kWriteAccess = GENERIC_WRITE | FILE_WRITE_DATA | FILE_APPEND_DATA;

// Whether `path` is `directory` or below it. Case is ignored.
bool is_within_directory(const Path& path, const Path& directory) {
  const std::wstring prefix = (directory / "").lexically_normal().native();
  return _wcsnicmp((path / "").lexically_normal().c_str(), prefix.c_str(), prefix.size()) == 0;
}

Path get_windows_directory() {
  std::wstring directory(MAX_PATH, L'\0');
  directory.resize(GetSystemWindowsDirectoryW(directory.data(), MAX_PATH));
  return directory;
}

bool has_library_name(const Path& path) { return _wcsicmp(path.extension().c_str(), L".dll") == 0; }

template <typename Value>
Value read_value(const TargetProcess& process, std::uint64_t address) {
  return decode_value<Value>(process.read_memory(address, sizeof(Value))).value_or(Value{});
}

std::vector<Path> list_search_directories(const std::vector<std::string>& environment) {
  std::vector<Path> directories;
  for (const std::string& variable : environment) {
    if (_strnicmp(variable.c_str(), "PATH=", 5) != 0) continue;
    std::istringstream value(variable.substr(5));
    for (std::string directory; std::getline(value, directory, ';');)
      directories.emplace_back(directory);
  }
  return directories;
}

}  // namespace

LookupObserver::LookupObserver(Debugger& debugger, const Replica& replica, Subject subject)
    : process_(debugger.get_process()),
      breakpoints_(debugger.get_breakpoints()),
      replica_(replica),
      subject_(subject) {
  if (const LoadedModule* ntdll = process_.find_module("ntdll.dll"))
    LookupObserver::handle_module(*ntdll);
}

void LookupObserver::handle_module(const LoadedModule& module) {
  if (!module.is_system_library || module.name != "ntdll.dll") return;
  for (const auto& [name, attributes_register] : kLookupFunctions) {
    const Result<> result = breakpoints_.add_export_breakpoint(
        module, name, this,
        std::bind_front(&LookupObserver::record_lookup, this, attributes_register));
    if (!result) audit_.gap = {ResourceKind::SystemCall, fmt::format("a probe for {}", name)};
  }
}

void LookupObserver::record_lookup(DWORD64 CONTEXT::*attributes_register,
                                   const StoppedThread& thread) {
  const auto attributes =
      read_value<OBJECT_ATTRIBUTES>(process_, thread.registers.*attributes_register);
  const auto name =
      read_value<UNICODE_STRING>(process_, reinterpret_cast<std::uint64_t>(attributes.ObjectName));
  // The round trip replaces unpaired surrogates, for which a Path throws.
  const std::wstring text =
      to_utf16(to_utf8(process_.read_wide_string(reinterpret_cast<std::uint64_t>(name.Buffer))
                           .substr(0, name.Length / sizeof(wchar_t))));
  Path path;
  if (attributes.RootDirectory != nullptr) {
    path = find_root_directory(attributes.RootDirectory) / text;
  } else if (text.starts_with(LR"(\??\)")) {
    path = text.substr(4);
  }
  if (path.root_name().native().size() != 2) return;
  path = path.lexically_normal();
  const Path original_path = get_original_path(replica_.get_slot(), path);
  if (original_path.empty() || is_system_path(original_path / "")) return;
  add_library_path(path, original_path);
  // The two functions that open a file have its ACCESS_MASK in RDX.
  audit_lookup(path, original_path, attributes_register == &CONTEXT::R8 ? thread.registers.Rdx : 0);
}

Path LookupObserver::find_root_directory(HANDLE handle) const {
  HANDLE copy = nullptr;
  DuplicateHandle(process_.get_handle(), handle, GetCurrentProcess(), &copy, 0, FALSE,
                  DUPLICATE_SAME_ACCESS);
  const FileDescriptor directory = adopt_handle(copy);
  return GetFileType(copy) == FILE_TYPE_DISK ? get_final_path(directory) : Path();
}

void LookupObserver::add_library_path(const Path& path, const Path& original_path) {
  if (library_paths_.size() == kMaxReportedPathCount ||
      std::ranges::count(library_paths_, original_path) > 0)
    return;
  // A directory may lack files, and a library outside the slot may have been loaded from its copy.
  const bool is_in_slot = original_path != path;
  if (std::error_code error;
      is_regular_file(is_in_slot ? path : find_library_copy(replica_.get_slot(), path), error))
    return;
  library_paths_.push_back(original_path);
}

// It runs before the lookup, so a file that the call creates is still absent.
void LookupObserver::audit_lookup(const Path& path, const Path& original_path, ACCESS_MASK access) {
  // The live service has no reason to resolve the directories above the slot.
  if (is_within_directory(absolute(replica_.get_slot().get_work_directory()), path) ||
      is_within_directory(original_path, get_windows_directory()) ||
      (subject_ == Subject::Proof && has_library_name(path)))
    return;
  const bool is_in_slot = original_path != path;
  const bool is_read = (access & kReadAccess) != 0;
  const bool is_write = (access & kWriteAccess) != 0;
  std::error_code error;
  if (!is_in_slot || !is_directory(path.parent_path(), error))
    return add_unknown_path(is_write ? original_path.parent_path() : original_path);
  if (is_directory(path, error)) {
    // The host's directory may have other entries. A search for plug-ins finds those of the build.
    if (is_read && (subject_ == Subject::Refutation || !has_code_file(original_path)))
      add_unknown_path(original_path);
  } else if (!exists(path, error)) {
    if (is_read || !is_write) add_unknown_path(original_path);
  } else if (is_read && subject_ != Subject::Proof) {
    for (const SeedData& seed : replica_.get_spec().settings.seed_data) {
      if (!audit_.gap && is_within_directory(original_path, seed.destination))
        audit_.gap = {ResourceKind::File, original_path.string()};
    }
  }
}

void LookupObserver::add_unknown_path(const Path& original_path) {
  std::vector<std::string>& paths = audit_.unknown_paths;
  if (audit_.gap || std::ranges::count(paths, original_path.string()) > 0) return;
  if (paths.size() < kMaxReportedPathCount) return paths.push_back(original_path.string());
  audit_.gap = {ResourceKind::File, original_path.string()};
}

bool LookupObserver::has_code_file(const Path& original_directory) const {
  return std::ranges::any_of(replica_.get_spec().code_files, [&](const auto& entry) {
    const Path directory = Path(entry.first).parent_path();
    return is_within_directory(directory, original_directory) &&
           is_within_directory(original_directory, directory);
  });
}

// A replica's PATH is not the live service's, so the loader has not tried those directories.
ReplayAudit LookupObserver::get_audit() const {
  const ReplicaSpec& spec = replica_.get_spec();
  ReplayAudit audit = audit_;
  for (const Path& path : library_paths_) audit.library_paths.push_back(path.string());
  for (const Path& path : library_paths_) {
    if (path.parent_path() != Path(spec.arguments.front()).parent_path() || !has_library_name(path))
      continue;
    for (const Path& directory : list_search_directories(spec.environment))
      audit.library_paths.push_back((directory / path.filename()).string());
  }
  return audit;
}

}  // namespace tocsin
