#include "platform/files.h"

#include <array>
#include <optional>
#include <thread>

#include "platform/private_files.h"
#include "platform/random.h"
#include "platform/windows/io/open_file.h"
#include "platform/windows/security/access_control.h"

namespace tocsin {
namespace {

constexpr std::int64_t kUnixEpochTicks = 116444736000000000;  // Of 100 ns, since 1601.
constexpr int kSharingAttemptCount = 100;
constexpr Duration kSharingRetryDelay = std::chrono::milliseconds(20);

// A virus scanner, a reader or a process that is being killed can hold a file for a moment.
template <typename Operation>
bool retry_while_in_use(Operation operation) {
  for (int attempt = 1; !operation(); ++attempt) {
    if (attempt == kSharingAttemptCount ||
        (GetLastError() != ERROR_SHARING_VIOLATION && GetLastError() != ERROR_ACCESS_DENIED)) {
      return false;
    }
    std::this_thread::sleep_for(kSharingRetryDelay);
  }
  return true;
}

Result<> write_and_move(const Path& path, ByteView content, unsigned mode, DWORD move_flags) {
  const Path temporary_path = fmt::format("{}.{:x}.tmp", path.string(), generate_random_uint64());
  Result<> result = write_file(temporary_path, content, mode);
  if (result) result = sync_file(temporary_path);
  if (result && !retry_while_in_use([&] {
        return MoveFileExW(temporary_path.c_str(), path.c_str(),
                           move_flags | MOVEFILE_WRITE_THROUGH) ||
               GetLastError() == ERROR_ALREADY_EXISTS;
      })) {
    result = make_win32_error("cannot replace {}", path.string());
  }
  DeleteFileW(temporary_path.c_str());
  // Flushing the file also flushes the NTFS log, which holds its new name.
  return result ? sync_file(path) : result;
}

}  // namespace

Result<FileDescriptor> open_file(const Path& path, DWORD access, DWORD disposition, unsigned mode) {
  std::optional<SecurityAttributes> attributes;
  if ((mode & 0007) == 0) attributes.emplace(get_private_sddl());
  FileDescriptor file = adopt_handle(CreateFileW(
      path.c_str(), access, FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE,
      attributes ? attributes->get() : nullptr, disposition, FILE_ATTRIBUTE_NORMAL, nullptr));
  if (!file.is_valid()) return make_win32_error("cannot open {}", path.string());
  return file;
}

Path get_final_path(const FileDescriptor& file) {
  std::wstring path(32768, L'\0');
  path.resize(
      GetFinalPathNameByHandleW(to_handle(file), path.data(), static_cast<DWORD>(path.size()), 0));
  if (path.starts_with(LR"(\\?\UNC\)")) return LR"(\\)" + path.substr(8);
  return path.starts_with(LR"(\\?\)") ? path.substr(4) : path;
}

Path get_final_path(const Path& path) {
  const Result<FileDescriptor> file = open_file(path, FILE_READ_ATTRIBUTES);
  return file ? get_final_path(*file) : Path();
}

bool read_exactly(int descriptor, void* buffer, std::size_t length) {
  for (DWORD offset = 0, count = 0; offset < length; offset += count) {
    if (!ReadFile(to_handle(descriptor), static_cast<char*>(buffer) + offset,
                  static_cast<DWORD>(length - offset), &count, nullptr) ||
        count == 0) {
      return false;
    }
  }
  return true;
}

Result<Bytes> read_file(const Path& path, std::size_t max_bytes) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_file(path, GENERIC_READ));
  Bytes content;
  std::array<char, 65536> buffer;
  while (content.size() <= max_bytes) {
    DWORD count = 0;
    if (!ReadFile(to_handle(file), buffer.data(), buffer.size(), &count, nullptr))
      return make_win32_error("cannot read {}", path.string());
    if (count == 0) return content;
    content.append(buffer.data(), count);
  }
  return make_error("{} exceeds max_bytes={}", path.string(), max_bytes);
}

Result<> write_file(const Path& path, ByteView content, unsigned mode) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_file(path, GENERIC_WRITE, CREATE_ALWAYS, mode));
  return write_all(file.get(), content).map_error([&](const Error& error) {
    return Error{path.string() + ": " + error.message};
  });
}

Result<> write_file_atomically(const Path& path, ByteView content, unsigned mode) {
  return write_and_move(path, content, mode, MOVEFILE_REPLACE_EXISTING);
}

Result<FileDescriptor> open_for_append(const Path& path, unsigned mode) {
  return open_file(path, FILE_APPEND_DATA | FILE_READ_ATTRIBUTES, OPEN_ALWAYS, mode);
}

Result<> write_all(int descriptor, ByteView content) {
  for (DWORD count = 0; !content.empty(); content.remove_prefix(count)) {
    if (!WriteFile(to_handle(descriptor), content.data(), static_cast<DWORD>(content.size()),
                   &count, nullptr)) {
      return make_win32_error("write failed");
    }
  }
  return {};
}

Result<> sync_file(const Path& path) {
  const FileDescriptor file = adopt_handle(CreateFileW(
      path.c_str(), GENERIC_WRITE, FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE, nullptr,
      OPEN_EXISTING, FILE_FLAG_BACKUP_SEMANTICS, nullptr));
  if (!file.is_valid() || !FlushFileBuffers(to_handle(file)))
    return make_win32_error("cannot flush {}", path.string());
  return {};
}

FileMetadata read_file_metadata(int descriptor) {
  BY_HANDLE_FILE_INFORMATION file{};
  if (!GetFileInformationByHandle(to_handle(descriptor), &file)) return {};
  FILE_BASIC_INFO times{};
  GetFileInformationByHandleEx(to_handle(descriptor), FileBasicInfo, &times, sizeof(times));
  // FAT has no change time.
  const std::int64_t change_ticks =
      std::max({times.ChangeTime.QuadPart, times.LastWriteTime.QuadPart, kUnixEpochTicks});
  return {.device = file.dwVolumeSerialNumber,
          .inode = std::uint64_t{file.nFileIndexHigh} << 32 | file.nFileIndexLow,
          .size_bytes = std::uint64_t{file.nFileSizeHigh} << 32 | file.nFileSizeLow,
          .change_time_ns = (change_ticks - kUnixEpochTicks) * 100};
}

FileMetadata read_file_metadata(const Path& path) {
  const Result<FileDescriptor> file = open_file(path, FILE_READ_ATTRIBUTES);
  return file ? read_file_metadata(file->get()) : FileMetadata{};
}

TemporaryDirectory::TemporaryDirectory(const Path& parent)
    : path_(parent / fmt::format("tocsin-{:x}", generate_random_uint64())) {
  if (!CreateDirectoryW(path_.c_str(), SecurityAttributes(get_private_sddl()).get())) {
    throw std::system_error(static_cast<int>(GetLastError()), std::system_category(),
                            "cannot create " + path_.string());
  }
}

Result<> create_private_directory(const Path& path) {
  const Path directory = path.has_filename() ? path : path.parent_path();
  std::error_code ignored_error;
  if (is_directory(directory, ignored_error)) return {};
  create_directories(directory.parent_path(), ignored_error);
  SecurityAttributes attributes(get_private_sddl());
  if (!CreateDirectoryW(directory.c_str(), attributes.get()))
    return make_win32_error("cannot create directory {}", path.string());
  return {};
}

Result<> create_private_file(const Path& path, ByteView content) {
  return write_and_move(path, content, 0600, /*move_flags=*/0);
}

Result<> check_file_is_private(const Path& path) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_file(path, READ_CONTROL));
  TOCSIN_ASSIGN_OR_RETURN(security, read_object_security(to_handle(file)));
  for (const std::string& sid : security.allowed_sids) {
    if (sid != security.owner_sid && sid != get_user_sid() && sid != kLocalSystemSid &&
        sid != kAdministratorsSid) {
      return make_error(
          "{} is accessible to sid={}, expected its owner, SYSTEM and the administrators only",
          path.string(), sid);
    }
  }
  return {};
}

Result<FileDescriptor> lock_directory(const Path& path) {
  FileDescriptor lock;
  if (retry_while_in_use([&] {
        lock = adopt_handle(CreateFileW((path / ".lock").c_str(), GENERIC_WRITE, /*dwShareMode=*/0,
                                        nullptr, OPEN_ALWAYS, FILE_FLAG_DELETE_ON_CLOSE, nullptr));
        return lock.is_valid();
      })) {
    TOCSIN_RETURN_IF_ERROR(set_tree_security(path, get_private_sddl()));
    return lock;
  }
  if (GetLastError() == ERROR_SHARING_VIOLATION)
    return make_error("directory {} is in use by another agent", path.string());
  return make_win32_error("cannot lock directory {}", path.string());
}

}  // namespace tocsin
