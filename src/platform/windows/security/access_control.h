#pragma once

#include "common/bytes.h"
#include "platform/files.h"
#include "platform/windows/win32.h"

// Security descriptors and access tokens. SIDs and descriptors are written in SDDL.
namespace tocsin {

// For the creation of an object whose handle is not inheritable.
class SecurityAttributes {
 public:
  // Throws std::runtime_error if `sddl` is invalid.
  explicit SecurityAttributes(const std::string& sddl);

  [[nodiscard]] SECURITY_ATTRIBUTES* get() { return &attributes_; }

 private:
  LocalMemory<void> descriptor_;
  SECURITY_ATTRIBUTES attributes_{.nLength = sizeof(SECURITY_ATTRIBUTES)};
};

inline constexpr const char* kLocalSystemSid = "S-1-5-18";
inline constexpr const char* kLocalServiceSid = "S-1-5-19";
inline constexpr const char* kAdministratorsSid = "S-1-5-32-544";
inline constexpr const char* kOwnerRightsSid = "S-1-3-4";
inline constexpr const char* kLowIntegritySid = "S-1-16-4096";
inline constexpr const char* kMediumIntegritySid = "S-1-16-8192";

// The user of this process.
[[nodiscard]] const std::string& get_user_sid();

// Grants access to SYSTEM, the administrators and this process's user only, and inherits nothing.
// Even they cannot read the object at low integrity, where the guard runs. If this process is
// elevated, they cannot at medium integrity either, where workers run.
[[nodiscard]] std::string get_private_sddl();

// Returns the structure that GetTokenInformation fills. It can contain pointers to itself.
[[nodiscard]] Result<std::unique_ptr<char[]>> read_token_information(
    HANDLE token, TOKEN_INFORMATION_CLASS information_class);
// For the classes whose structure starts with a PSID. The result is empty for a null SID.
[[nodiscard]] Result<std::string> read_token_sid(HANDLE token,
                                                 TOKEN_INFORMATION_CLASS information_class);
[[nodiscard]] Result<FileDescriptor> open_process_token(HANDLE process, DWORD access);

[[nodiscard]] std::string format_sid(PSID sid);
// Returns null if `text` is invalid.
[[nodiscard]] LocalMemory<void> parse_sid(const std::string& text);

struct ObjectSecurity {
  std::string owner_sid;
  std::vector<std::string> allowed_sids;  // Those to which the DACL grants anything.
};

// `object` needs the access right READ_CONTROL.
[[nodiscard]] Result<ObjectSecurity> read_object_security(HANDLE object);

[[nodiscard]] Result<> set_integrity_level(HANDLE token, const char* level_sid);

// Sets the DACL and the integrity label of a directory, from which its content inherits them.
[[nodiscard]] Result<> set_tree_security(const Path& directory, const std::string& sddl);

// Returns a copy without privileges, in which the administrators' group only denies access.
[[nodiscard]] Result<FileDescriptor> restrict_token(const FileDescriptor& token);

// Irreversibly removes all privileges but those named.
[[nodiscard]] Result<> remove_privileges(HANDLE token, const std::vector<std::string>& kept_names);

// Starts a logon session of LocalService or NetworkService, and returns its restricted token. Only
// SYSTEM can do so.
[[nodiscard]] Result<FileDescriptor> log_on_service_account(const std::string& name);

}  // namespace tocsin
