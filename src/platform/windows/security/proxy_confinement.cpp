#include "platform/proxy_confinement.h"

#include "platform/windows/security/access_control.h"

namespace tocsin {

Result<> confine_proxy_process() {
  PROCESS_MITIGATION_CHILD_PROCESS_POLICY child_policy{};
  child_policy.NoChildProcessCreation = 1;
  if (!SetProcessMitigationPolicy(ProcessChildProcessPolicy, &child_policy, sizeof(child_policy)))
    return make_win32_error("cannot prohibit child processes");
  TOCSIN_ASSIGN_OR_RETURN(
      token, open_process_token(GetCurrentProcess(),
                                TOKEN_QUERY | TOKEN_ADJUST_PRIVILEGES | TOKEN_ADJUST_DEFAULT));
  TOCSIN_RETURN_IF_ERROR(remove_privileges(to_handle(token), /*kept_names=*/{}));
  return set_integrity_level(to_handle(token), kLowIntegritySid);
}

}  // namespace tocsin
