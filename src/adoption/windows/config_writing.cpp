#include "adoption/config_editing.h"
#include "platform/random.h"
#include "platform/windows/io/open_file.h"

namespace tocsin {

Result<> write_config(const Path& path, ByteView content) {
  const Path target = get_final_path(path);
  std::vector<BYTE> descriptor(std::size_t{1} << 17);  // An ACL has at most 64 KiB.
  DWORD length = 0;
  if (!GetFileSecurityW(target.c_str(), DACL_SECURITY_INFORMATION, descriptor.data(),
                        static_cast<DWORD>(descriptor.size()), &length))
    return make_win32_error("cannot read the ACL of {}", path.string());
  const Path copy = fmt::format("{}.{:x}.tmp", target.string(), generate_random_uint64());
  const auto replace_file = [&]() -> Result<> {
    TOCSIN_ASSIGN_OR_RETURN(file, open_file(copy, GENERIC_WRITE | WRITE_DAC, CREATE_NEW));
    if (!SetKernelObjectSecurity(to_handle(file), DACL_SECURITY_INFORMATION, descriptor.data()))
      return make_win32_error("cannot copy the ACL of {}", path.string());
    TOCSIN_RETURN_IF_ERROR(write_all(file.get(), content));
    if (FlushFileBuffers(to_handle(file))) file.reset();
    if (file.is_valid() || !MoveFileExW(copy.c_str(), target.c_str(),
                                        MOVEFILE_REPLACE_EXISTING | MOVEFILE_WRITE_THROUGH))
      return make_win32_error("cannot replace {}", path.string());
    return {};
  };
  Result<> result = replace_file();
  DeleteFileW(copy.c_str());
  return result;
}

}  // namespace tocsin
