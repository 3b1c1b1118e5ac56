// Follows "Launch an AppContainer" in Microsoft's documentation.
#include "platform/windows/security/access_control.h"
#include "sandbox/windows/confinement/confinement.h"

namespace tocsin {
namespace {

constexpr DWORD_PTR kChildProcessAttribute = 0x2000e;  // PROC_THREAD_ATTRIBUTE_CHILD_PROCESS_POLICY
constexpr DWORD_PTR kAllPackagesAttribute = 0x2000f;   // ..._ALL_APPLICATION_PACKAGES_POLICY

using CreateProfile = HRESULT WINAPI(PCWSTR, PCWSTR, PCWSTR, PSID_AND_ATTRIBUTES, DWORD, PSID*);
using DeleteProfile = HRESULT WINAPI(PCWSTR);
using DeriveCapabilitySids = BOOL WINAPI(LPCWSTR, PSID**, DWORD*, PSID**, DWORD*);

// Returns the package SID. A previous profile's directory and registry key are deleted.
Result<std::string> create_profile(const std::wstring& name) {
  auto* function = find_system_function<CreateProfile>(L"userenv", "CreateAppContainerProfile");
  if (function == nullptr) return make_error("this system has no AppContainers");
  delete_container_profile(to_utf8(name));
  PSID sid = nullptr;
  if (const HRESULT code = function(name.c_str(), name.c_str(), name.c_str(), nullptr, 0, &sid);
      FAILED(code))
    return make_error("cannot create an AppContainer profile: {}", describe_win32_error(code));
  std::string text = format_sid(sid);
  FreeSid(sid);
  return text;
}

// Winsock reads its catalogue from the registry.
Result<LocalMemory<void>> derive_registry_capability() {
  auto* function =
      find_system_function<DeriveCapabilitySids>(L"kernelbase", "DeriveCapabilitySidsFromName");
  PSID* group_sids = nullptr;
  PSID* capability_sids = nullptr;
  DWORD count = 0;
  if (function == nullptr ||
      !function(L"registryRead", &group_sids, &count, &capability_sids, &count))
    return make_win32_error("cannot derive the capability registryRead");
  const std::array<LocalMemory<void>, 3> allocations = {LocalMemory<void>(*group_sids),
                                                        LocalMemory<void>(group_sids),
                                                        LocalMemory<void>(capability_sids)};
  return LocalMemory<void>(*capability_sids);
}

// This needs no privilege, because `token` has this process's user.
template <typename Function>
auto run_as_replica(const FileDescriptor& token, const Function& function) -> decltype(function()) {
  if (!ImpersonateLoggedOnUser(to_handle(token)))
    return make_win32_error("cannot impersonate a replica");
  const std::shared_ptr<void> impersonation(nullptr, [](void* /*unused*/) {
    if (!RevertToSelf()) std::abort();
  });
  return function();
}

class AppContainer final : public Confinement {
 public:
  explicit AppContainer(std::shared_ptr<BrokerClient> broker) : broker_(std::move(broker)) {}
  ~AppContainer() override {
    if (!grant_) return;
    delete_container_profile(grant_->package_name);
    broker_->close_container(grant_->index);
  }

  Result<LaunchedProcess> launch_confined(LaunchOptions options,
                                          const ConfinementPolicy& policy) override {
    TOCSIN_ASSIGN_OR_RETURN(grant, broker_->open_container(policy.ports));
    grant_ = grant;
    TOCSIN_RETURN_IF_ERROR(prepare_package(grant.package_name, policy));
    TOCSIN_ASSIGN_OR_RETURN(capability_sid, derive_registry_capability());
    const LocalMemory<void> package_sid = parse_sid(package_sid_);
    SID_AND_ATTRIBUTES capability{capability_sid.get(), SE_GROUP_ENABLED};
    SECURITY_CAPABILITIES capabilities{package_sid.get(), &capability, 1};
    DWORD is_restricted = 1;
    options.attributes = {
        {PROC_THREAD_ATTRIBUTE_SECURITY_CAPABILITIES, &capabilities, sizeof(capabilities)},
        {kAllPackagesAttribute, &is_restricted, sizeof(is_restricted)},
        {kChildProcessAttribute, &is_restricted, sizeof(is_restricted)}};
    options.desktop = grant.desktop_name;
    options.limits.BasicLimitInformation = {
        .LimitFlags = JOB_OBJECT_LIMIT_ACTIVE_PROCESS | JOB_OBJECT_LIMIT_JOB_MEMORY,
        .ActiveProcessLimit = 1};
    options.limits.JobMemoryLimit = policy.max_memory_bytes;
    TOCSIN_ASSIGN_OR_RETURN(launched, launch_process(options));
    TOCSIN_RETURN_IF_ERROR(restrict_job(launched));
    TOCSIN_ASSIGN_OR_RETURN(
        token, open_process_token(to_handle(launched.process), TOKEN_QUERY | TOKEN_DUPLICATE));
    token_ = std::move(token);
    TOCSIN_RETURN_IF_ERROR(verify_token());
    return launched;
  }

  // Loopback connects only sockets of one package, and a socket keeps its creator's identity.
  Result<FileDescriptor> connect_socket(Protocol protocol, const SocketAddress& address) override {
    return run_as_replica(token_, [&] { return start_connect(protocol, address); });
  }

  Result<FileDescriptor> open_tcp_listener(const SocketAddress& address) override {
    return run_as_replica(token_, [&] { return open_listener(Protocol::Tcp, address); });
  }

 private:
  Result<> prepare_package(const std::string& name, const ConfinementPolicy& policy) {
    TOCSIN_ASSIGN_OR_RETURN(package_sid, create_profile(to_utf16(name)));
    package_sid_ = package_sid;
    const std::string& account_sid = broker_->get_account_sid();
    TOCSIN_RETURN_IF_ERROR(set_tree_security(
        policy.image_directory, make_shared_sddl(account_sid, package_sid, /*is_writable=*/false)));
    return set_tree_security(policy.work_directory,
                             make_shared_sddl(account_sid, package_sid, /*is_writable=*/true));
  }

  static Result<> restrict_job(const LaunchedProcess& launched) {
    JOBOBJECT_BASIC_UI_RESTRICTIONS restrictions{JOB_OBJECT_UILIMIT_ALL};
    JOBOBJECT_EXTENDED_LIMIT_INFORMATION limits{};
    BOOL is_in_job = FALSE;
    // A nested job may refuse these. The private window station has the same purpose.
    SetInformationJobObject(to_handle(launched.job), JobObjectBasicUIRestrictions, &restrictions,
                            sizeof(restrictions));
    if (!QueryInformationJobObject(to_handle(launched.job), JobObjectExtendedLimitInformation,
                                   &limits, sizeof(limits), nullptr) ||
        !IsProcessInJob(to_handle(launched.process), to_handle(launched.job), &is_in_job)) {
      return make_win32_error("cannot restrict a replica's job");
    }
    if (!is_in_job || limits.JobMemoryLimit == 0 ||
        limits.BasicLimitInformation.ActiveProcessLimit != 1)
      return make_error("a replica lacks its job limits");
    return {};
  }

  [[nodiscard]] Result<> verify_token() const {
    TOCSIN_ASSIGN_OR_RETURN(package_sid, read_token_sid(to_handle(token_), TokenAppContainerSid));
    TOCSIN_ASSIGN_OR_RETURN(integrity_sid, read_token_sid(to_handle(token_), TokenIntegrityLevel));
    TOCSIN_ASSIGN_OR_RETURN(capabilities,
                            read_token_information(to_handle(token_), TokenCapabilities));
    const DWORD capability_count = reinterpret_cast<TOKEN_GROUPS*>(capabilities.get())->GroupCount;
    if (package_sid == package_sid_ && integrity_sid == kLowIntegritySid && capability_count == 1)
      return {};
    return make_error("a replica has package=\"{}\", integrity={} and capability_count={}",
                      package_sid, integrity_sid, capability_count);
  }

  std::shared_ptr<BrokerClient> broker_;
  std::optional<ContainerGrant> grant_;
  std::string package_sid_;
  FileDescriptor token_;
};

}  // namespace

std::unique_ptr<Confinement> make_app_container(std::shared_ptr<BrokerClient> broker) {
  return std::make_unique<AppContainer>(std::move(broker));
}

void delete_container_profile(const std::string& package_name) {
  if (auto* function = find_system_function<DeleteProfile>(L"userenv", "DeleteAppContainerProfile"))
    function(to_utf16(package_name).c_str());
}

std::string make_shared_sddl(const std::string& account_sid, const std::string& package_sid,
                             bool is_writable) {
  return fmt::format(
      "D:P(A;OICI;GA;;;SY)(A;OICI;GA;;;BA)(A;OICI;GA;;;{})(A;OICI;RC;;;{})(A;OICI;{};;;{})"
      "S:(ML;OICI;NW;;;{})",
      account_sid, kOwnerRightsSid, is_writable ? "GRGWGXSD" : "GRGX", package_sid,
      is_writable ? "LW" : "ME");
}

}  // namespace tocsin
