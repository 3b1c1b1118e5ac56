#include "sandbox/windows/broker/worker_token.h"

#include <array>
#include <span>

#include "platform/windows/io/open_file.h"
#include "platform/windows/security/access_control.h"

namespace tocsin {
namespace {

constexpr const char* kTraversePrivilege = "SeChangeNotifyPrivilege";

// Unlike its user's SID, this is in no other program's token.
Result<std::string> read_logon_sid(HANDLE token) {
  TOCSIN_ASSIGN_OR_RETURN(information, read_token_information(token, TokenLogonSid));
  const auto* groups = reinterpret_cast<TOKEN_GROUPS*>(information.get());
  if (groups->GroupCount == 0) return make_error("the worker's token has no logon SID");
  return format_sid(groups->Groups[0].Sid);
}

// An administrator's default DACL admits only the group, which in this token only denies access.
// NetworkService's admits every program of that user.
Result<> set_default_security(HANDLE token, const std::string& account_sid) {
  SecurityAttributes attributes(fmt::format("D:(A;;GA;;;SY)(A;;GA;;;BA)(A;;GA;;;{})", account_sid));
  void* descriptor = attributes.get()->lpSecurityDescriptor;
  TOKEN_DEFAULT_DACL dacl{};
  BOOL unused_flag = FALSE;
  GetSecurityDescriptorDacl(descriptor, &unused_flag, &dacl.DefaultDacl, &unused_flag);
  if (!SetTokenInformation(token, TokenDefaultDacl, &dacl, sizeof(dacl)) ||
      !SetKernelObjectSecurity(token, DACL_SECURITY_INFORMATION, descriptor))
    return make_win32_error("cannot set the default security of the worker's token");
  return {};
}

}  // namespace

Result<WorkerToken> create_worker_token() {
  // Live services are LocalService, and must have no access to workers and replicas.
  const bool is_system = get_user_sid() == kLocalSystemSid;
  TOCSIN_ASSIGN_OR_RETURN(
      token,
      is_system
          ? log_on_service_account("NetworkService")
          : open_process_token(GetCurrentProcess(), TOKEN_ALL_ACCESS).and_then(restrict_token));
  const HANDLE handle = to_handle(token);
  TOCSIN_ASSIGN_OR_RETURN(account_sid, is_system ? read_logon_sid(handle) : get_user_sid());
  TOCSIN_RETURN_IF_ERROR(remove_privileges(handle, {kTraversePrivilege}));
  TOCSIN_RETURN_IF_ERROR(set_default_security(handle, account_sid));
  TOCSIN_RETURN_IF_ERROR(set_integrity_level(handle, kMediumIntegritySid));
  return WorkerToken{std::move(token), account_sid, is_system};
}

Result<> verify_worker_token(const FileDescriptor& token) {
  TOCSIN_ASSIGN_OR_RETURN(user_sid, read_token_sid(to_handle(token), TokenUser));
  if (user_sid == kLocalSystemSid) return make_error("a worker is SYSTEM");
  TOCSIN_ASSIGN_OR_RETURN(group_information, read_token_information(to_handle(token), TokenGroups));
  auto* groups = reinterpret_cast<TOKEN_GROUPS*>(group_information.get());
  for (const SID_AND_ATTRIBUTES& group : std::span(groups->Groups, groups->GroupCount)) {
    if (format_sid(group.Sid) == kAdministratorsSid && (group.Attributes & SE_GROUP_ENABLED) != 0)
      return make_error("a worker is an administrator");
  }
  TOCSIN_ASSIGN_OR_RETURN(privilege_information,
                          read_token_information(to_handle(token), TokenPrivileges));
  auto* privileges = reinterpret_cast<TOKEN_PRIVILEGES*>(privilege_information.get());
  for (auto& privilege : std::span(privileges->Privileges, privileges->PrivilegeCount)) {
    std::array<char, 64> name{};
    DWORD length = name.size();
    LookupPrivilegeNameA(nullptr, &privilege.Luid, name.data(), &length);
    if (std::string_view(name.data()) != kTraversePrivilege)
      return make_error("a worker has privilege={}", name.data());
  }
  return {};
}

Result<> verify_own_token() {
  return open_process_token(GetCurrentProcess(), TOKEN_QUERY).and_then(verify_worker_token);
}

Result<> verify_files_are_denied(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    // Access is checked before sharing.
    if (open_file(path, FILE_READ_DATA) || GetLastError() == ERROR_SHARING_VIOLATION)
      return make_error("a worker can open {}", path);
  }
  return {};
}

}  // namespace tocsin
