#include "platform/windows/security/access_control.h"

#include <aclapi.h>
#include <sddl.h>

#include <algorithm>
#include <span>

namespace tocsin {

SecurityAttributes::SecurityAttributes(const std::string& sddl) {
  if (!ConvertStringSecurityDescriptorToSecurityDescriptorA(
          sddl.c_str(), SDDL_REVISION_1, &attributes_.lpSecurityDescriptor, nullptr)) {
    throw std::runtime_error(make_win32_error("invalid sddl={}", sddl).value().message);
  }
  descriptor_.reset(attributes_.lpSecurityDescriptor);
}

const std::string& get_user_sid() {
  static const std::string user_sid = open_process_token(GetCurrentProcess(), TOKEN_QUERY)
                                          .and_then([](const FileDescriptor& token) {
                                            return read_token_sid(to_handle(token), TokenUser);
                                          })
                                          .value_or(kLocalSystemSid);
  return user_sid;
}

std::string get_private_sddl() {
  const std::string level_sid = open_process_token(GetCurrentProcess(), TOKEN_QUERY)
                                    .and_then([](const FileDescriptor& token) {
                                      return read_token_sid(to_handle(token), TokenIntegrityLevel);
                                    })
                                    .value_or("");
  const bool is_elevated = level_sid == "S-1-16-12288" || level_sid == "S-1-16-16384";
  return fmt::format(
      "O:{0}D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)(A;OICI;FA;;;{0})S:(ML;OICI;NRNW;;;{1})",
      get_user_sid(), is_elevated ? "HI" : "ME");
}

Result<std::unique_ptr<char[]>> read_token_information(HANDLE token,
                                                       TOKEN_INFORMATION_CLASS information_class) {
  DWORD length = 0;
  GetTokenInformation(token, information_class, nullptr, 0, &length);
  auto information = std::make_unique<char[]>(length);
  if (length == 0 ||
      !GetTokenInformation(token, information_class, information.get(), length, &length)) {
    return make_win32_error("cannot read token information_class={}",
                            static_cast<int>(information_class));
  }
  return information;
}

Result<std::string> read_token_sid(HANDLE token, TOKEN_INFORMATION_CLASS information_class) {
  TOCSIN_ASSIGN_OR_RETURN(information, read_token_information(token, information_class));
  return format_sid(*reinterpret_cast<PSID*>(information.get()));
}

Result<FileDescriptor> open_process_token(HANDLE process, DWORD access) {
  HANDLE token = nullptr;
  if (!OpenProcessToken(process, access, &token))
    return make_win32_error("cannot open a process token with access={:#x}", access);
  return adopt_handle(token);
}

std::string format_sid(PSID sid) {
  char* text = nullptr;
  if (sid == nullptr || !ConvertSidToStringSidA(sid, &text)) return {};
  return LocalMemory<char>(text).get();
}

LocalMemory<void> parse_sid(const std::string& text) {
  PSID sid = nullptr;
  return LocalMemory<void>(ConvertStringSidToSidA(text.c_str(), &sid) ? sid : nullptr);
}

Result<ObjectSecurity> read_object_security(HANDLE object) {
  PSID owner = nullptr;
  PACL dacl = nullptr;
  PSECURITY_DESCRIPTOR descriptor = nullptr;
  if (const DWORD code = GetSecurityInfo(object, SE_KERNEL_OBJECT,
                                         OWNER_SECURITY_INFORMATION | DACL_SECURITY_INFORMATION,
                                         &owner, nullptr, &dacl, nullptr, &descriptor)) {
    return make_error("cannot read a security descriptor: {}", describe_win32_error(code));
  }
  const LocalMemory<void> owned_descriptor(descriptor);
  ObjectSecurity security{format_sid(owner)};
  if (dacl == nullptr) security.allowed_sids.emplace_back("S-1-1-0");  // Everyone.
  void* entry = nullptr;
  for (DWORD index = 0; dacl != nullptr && GetAce(dacl, index, &entry); ++index) {
    auto* allowance = static_cast<ACCESS_ALLOWED_ACE*>(entry);
    if (allowance->Header.AceType == ACCESS_ALLOWED_ACE_TYPE ||
        allowance->Header.AceType == ACCESS_ALLOWED_CALLBACK_ACE_TYPE) {
      security.allowed_sids.push_back(format_sid(&allowance->SidStart));
    }
  }
  return security;
}

Result<> set_integrity_level(HANDLE token, const char* level_sid) {
  const LocalMemory<void> level = parse_sid(level_sid);
  TOKEN_MANDATORY_LABEL label{{level.get(), SE_GROUP_INTEGRITY}};
  if (!SetTokenInformation(token, TokenIntegrityLevel, &label,
                           sizeof(label) + GetLengthSid(level.get()))) {
    return make_win32_error("cannot set the integrity level_sid={}", level_sid);
  }
  return {};
}

Result<> set_tree_security(const Path& directory, const std::string& sddl) {
  SecurityAttributes attributes(sddl);
  PACL dacl = nullptr;
  PACL label = nullptr;
  BOOL unused_flag = FALSE;
  GetSecurityDescriptorDacl(attributes.get()->lpSecurityDescriptor, &unused_flag, &dacl,
                            &unused_flag);
  GetSecurityDescriptorSacl(attributes.get()->lpSecurityDescriptor, &unused_flag, &label,
                            &unused_flag);
  const FileDescriptor file =
      adopt_handle(CreateFileW(directory.c_str(), GENERIC_READ | WRITE_DAC | WRITE_OWNER,
                               FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE, nullptr,
                               OPEN_EXISTING, FILE_FLAG_BACKUP_SEMANTICS, nullptr));
  if (!file.is_valid()) return make_win32_error("cannot open {}", directory.string());
  if (const DWORD code =
          SetSecurityInfo(to_handle(file), SE_FILE_OBJECT,
                          DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION |
                              LABEL_SECURITY_INFORMATION,
                          nullptr, nullptr, dacl, label)) {
    return make_error("cannot set the ACL of {}: {}", directory.string(),
                      describe_win32_error(code));
  }
  return {};
}

Result<FileDescriptor> restrict_token(const FileDescriptor& token) {
  const LocalMemory<void> sid = parse_sid(kAdministratorsSid);
  SID_AND_ATTRIBUTES administrators{sid.get()};
  HANDLE restricted_token = nullptr;
  if (!CreateRestrictedToken(to_handle(token), DISABLE_MAX_PRIVILEGE, 1, &administrators, 0,
                             nullptr, 0, nullptr, &restricted_token))
    return make_win32_error("cannot restrict a token");
  return adopt_handle(restricted_token);
}

Result<> remove_privileges(HANDLE token, const std::vector<std::string>& kept_names) {
  TOCSIN_ASSIGN_OR_RETURN(information, read_token_information(token, TokenPrivileges));
  auto* privileges = reinterpret_cast<TOKEN_PRIVILEGES*>(information.get());
  for (LUID_AND_ATTRIBUTES& privilege :
       std::span(privileges->Privileges, privileges->PrivilegeCount)) {
    const auto is_same_privilege = [&](const std::string& name) {
      LUID id{};
      return LookupPrivilegeValueA(nullptr, name.c_str(), &id) &&
             id.LowPart == privilege.Luid.LowPart && id.HighPart == privilege.Luid.HighPart;
    };
    if (std::ranges::none_of(kept_names, is_same_privilege))
      privilege.Attributes = SE_PRIVILEGE_REMOVED;
  }
  if (!AdjustTokenPrivileges(token, FALSE, privileges, 0, nullptr, nullptr))
    return make_win32_error("cannot remove the privileges");
  return {};
}

Result<FileDescriptor> log_on_service_account(const std::string& name) {
  HANDLE token = nullptr;
  if (!LogonUserW(to_utf16(name).c_str(), L"NT AUTHORITY", nullptr, LOGON32_LOGON_SERVICE,
                  LOGON32_PROVIDER_DEFAULT, &token))
    return make_win32_error("cannot log on as {}", name);
  return restrict_token(adopt_handle(token));
}

}  // namespace tocsin
