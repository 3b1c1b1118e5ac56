#include <spdlog/spdlog.h>

#include "platform/windows/security/access_control.h"
#include "sandbox/windows/confinement/self_test.h"
#include "sandbox/windows/helper_process.h"

namespace tocsin {
namespace {

Result<ConfinementFactory> test_user_confinement(FileDescriptor token,
                                                 const Path& staging_directory) {
  ConfinementFactory factory = std::bind_front(
      make_app_container_for_user, std::make_shared<const FileDescriptor>(std::move(token)));
  TOCSIN_RETURN_IF_ERROR(require_confinement(factory, staging_directory));
  return factory;
}

}  // namespace

Result<ConfinementFactory> select_tested_confinement(const Path& staging_directory) {
  // Live services are LocalService, and must have no access to the processes of replicas.
  const bool is_system = get_user_sid() == kLocalSystemSid;
  Result<FileDescriptor> replica_token =
      is_system ? log_on_service_account("NetworkService") : FileDescriptor();
  TOCSIN_ASSIGN_OR_RETURN(
      token, open_process_token(GetCurrentProcess(), TOKEN_QUERY | TOKEN_ADJUST_PRIVILEGES));
  TOCSIN_RETURN_IF_ERROR(remove_unneeded_privileges(to_handle(token)));
  if (is_system) {
    Result<ConfinementFactory> factory =
        std::move(replica_token).and_then([&](FileDescriptor user_token) {
          return test_user_confinement(std::move(user_token), staging_directory);
        });
    if (factory) return factory;
    spdlog::warn("replicas keep the SYSTEM user: {}", factory.error().message);
  }
  TOCSIN_RETURN_IF_ERROR(require_confinement(make_app_container, staging_directory));
  return make_app_container;
}

}  // namespace tocsin
