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

LookupObserver::LookupObserver(Debugger& debugger, const Replica& replica)
    : process_(debugger.get_process()), replica_(replica) {
  const LoadedModule* ntdll = process_.find_module("ntdll.dll");
  if (ntdll == nullptr) return;
  for (const auto& [name, attributes_register] : kLookupFunctions) {
    std::ignore = debugger.get_breakpoints().add_export_breakpoint(
        *ntdll, name, this,
        std::bind_front(&LookupObserver::record_lookup, this, attributes_register));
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
  if (attributes.RootDirectory != nullptr) {
    add_path(find_root_directory(attributes.RootDirectory) / text);
  } else if (text.starts_with(LR"(\??\)")) {
    add_path(text.substr(4));
  }
}

Path LookupObserver::find_root_directory(HANDLE handle) const {
  HANDLE copy = nullptr;
  DuplicateHandle(process_.get_handle(), handle, GetCurrentProcess(), &copy, 0, FALSE,
                  DUPLICATE_SAME_ACCESS);
  const FileDescriptor directory = adopt_handle(copy);
  return GetFileType(copy) == FILE_TYPE_DISK ? get_final_path(directory) : Path();
}

void LookupObserver::add_path(const Path& path) {
  if (path.root_name().native().size() != 2 || paths_.size() == kMaxReportedPathCount) return;
  const Path original_path = get_original_path(replica_.get_slot(), path);
  if (original_path.empty() || is_system_path(original_path / "") ||
      std::ranges::count(paths_, original_path) > 0)
    return;
  // A directory may lack files, and a library outside the slot may have been loaded from its copy.
  const bool is_in_slot = original_path != path.lexically_normal();
  if (std::error_code error;
      is_regular_file(is_in_slot ? path : find_library_copy(replica_.get_slot(), path), error))
    return;
  paths_.push_back(original_path);
}

// A replica's PATH is not the live service's, so the loader has not tried those directories.
std::vector<std::string> LookupObserver::list_absent_paths() const {
  const ReplicaSpec& spec = replica_.get_spec();
  std::vector<std::string> paths;
  paths.reserve(paths_.size());
  for (const Path& path : paths_) paths.push_back(path.string());
  for (const Path& path : paths_) {
    if (path.parent_path() != Path(spec.arguments.front()).parent_path() ||
        _wcsicmp(path.extension().c_str(), L".dll") != 0)
      continue;
    for (const Path& directory : list_search_directories(spec.environment))
      paths.push_back((directory / path.filename()).string());
  }
  return paths;
}

}  // namespace tocsin
