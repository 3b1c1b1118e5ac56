#include "sandbox/windows/confinement/staging_slot.h"

#include "platform/private_files.h"

namespace tocsin {
namespace {

constexpr int kMaxSlotCount = 1024;
constexpr int kMaxDirectoryDepth = 256;

// Unlike std::filesystem::remove_all under MinGW, this never follows a junction, with which a
// replica could make the worker delete any file. `path` has the prefix that disables normalisation.
void remove_tree(const std::wstring& path, int depth) {
  const DWORD attributes = GetFileAttributesW(path.c_str());
  if (attributes == INVALID_FILE_ATTRIBUTES) return;
  if ((attributes & FILE_ATTRIBUTE_READONLY) != 0)
    SetFileAttributesW(path.c_str(), FILE_ATTRIBUTE_NORMAL);
  if ((attributes & FILE_ATTRIBUTE_DIRECTORY) == 0)
    return static_cast<void>(DeleteFileW(path.c_str()));
  if ((attributes & FILE_ATTRIBUTE_REPARSE_POINT) == 0 && depth < kMaxDirectoryDepth) {
    WIN32_FIND_DATAW entry{};
    const HANDLE search = FindFirstFileW((path + L"\\*").c_str(), &entry);
    for (bool has_entry = search != INVALID_HANDLE_VALUE; has_entry;
         has_entry = FindNextFileW(search, &entry)) {
      const std::wstring name = entry.cFileName;
      if (name != L"." && name != L"..")
        remove_tree(std::wstring(path).append(L"\\").append(name), depth + 1);
    }
    FindClose(search);
  }
  RemoveDirectoryW(path.c_str());
}

Result<> recreate_directory(const Path& directory) {
  remove_tree(LR"(\\?\)" + absolute(directory).lexically_normal().native(), 0);
  if (!CreateDirectoryW(directory.c_str(), nullptr))
    return make_win32_error("cannot empty the directory {}", directory.string());
  return {};
}

}  // namespace

Result<StagingSlot> StagingSlot::acquire(const Path& staging_directory) {
  // The C runtime's stat lists the parent directory, which a worker cannot.
  if (GetFileAttributesW(staging_directory.c_str()) == INVALID_FILE_ATTRIBUTES)
    TOCSIN_RETURN_IF_ERROR(create_private_directory(staging_directory));
  for (int index = 0; index < kMaxSlotCount; ++index) {
    const Path directory = staging_directory / std::to_string(index);
    CreateDirectoryW(directory.c_str(), nullptr);
    FileDescriptor lock =
        adopt_handle(CreateFileW((directory / "lock").c_str(), GENERIC_WRITE, /*dwShareMode=*/0,
                                 nullptr, OPEN_ALWAYS, 0, nullptr));
    if (!lock.is_valid()) continue;
    // The replica of a killed worker may still be using the files.
    StagingSlot slot(directory, std::move(lock));
    if (recreate_directory(slot.get_image_directory()) && slot.clear_work_directory()) return slot;
  }
  return make_error("none of slot_count={} directories in {} is usable", kMaxSlotCount,
                    staging_directory.string());
}

Result<> StagingSlot::clear_work_directory() const {
  return recreate_directory(get_work_directory());
}

LaunchOptions StagingSlot::make_launch_options(std::vector<std::string> arguments,
                                               std::vector<std::string> environment) const {
  const std::string directory = get_work_directory().string();
  for (const char* prefix : {"TEMP=", "TMP="}) set_variable(environment, prefix + directory);
  return {.arguments = std::move(arguments),
          .environment = std::move(environment),
          .working_directory = directory,
          .creation_flags = DETACHED_PROCESS};
}

}  // namespace tocsin
