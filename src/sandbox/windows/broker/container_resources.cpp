#undef NOGDI  // CreateDesktop needs a type of GDI.
#include "sandbox/windows/broker/container_resources.h"

#include "platform/random.h"
#include "platform/windows/security/access_control.h"
#include "sandbox/windows/broker/network_filters.h"
#include "sandbox/windows/confinement/confinement.h"

namespace tocsin {
namespace {

Result<std::string> derive_package_sid(const std::string& package_name) {
  auto* function = find_system_function<HRESULT WINAPI(PCWSTR, PSID*)>(
      L"userenv", "DeriveAppContainerSidFromAppContainerName");
  PSID sid = nullptr;
  if (function == nullptr || FAILED(function(to_utf16(package_name).c_str(), &sid)))
    return make_error("this system has no AppContainers");
  std::string text = format_sid(sid);
  FreeSid(sid);
  return text;
}

Result<ContainerResources> create_desktop(const std::string& sddl) {
  SecurityAttributes attributes(sddl);
  const std::string name = fmt::format("tocsin-{:x}", generate_random_uint64());
  ContainerResources resources{name + "\\replica"};
  const HWINSTA station =
      CreateWindowStationA(name.c_str(), CWF_CREATE_ONLY, GENERIC_ALL, attributes.get());
  if (station == nullptr) return make_win32_error("cannot create a window station");
  resources.handles.emplace_back(station, CloseWindowStation);
  // A desktop is created in the window station of the whole process.
  const HWINSTA own_station = GetProcessWindowStation();
  const HDESK desktop =
      SetProcessWindowStation(station)
          ? CreateDesktopA("replica", nullptr, nullptr, 0, GENERIC_ALL, attributes.get())
          : nullptr;
  const auto error = make_win32_error("cannot create a desktop");
  SetProcessWindowStation(own_station);
  if (desktop == nullptr) return error;
  resources.handles.emplace_back(desktop, CloseDesktop);
  return resources;
}

}  // namespace

Result<ContainerResources> create_container_resources(const std::string& account_sid,
                                                      const std::string& package_name,
                                                      const std::set<std::uint16_t>& ports) {
  TOCSIN_ASSIGN_OR_RETURN(package_sid, derive_package_sid(package_name));
  TOCSIN_ASSIGN_OR_RETURN(filters, block_package_traffic(parse_sid(package_sid).get(), ports));
  TOCSIN_ASSIGN_OR_RETURN(
      resources, create_desktop(make_shared_sddl(account_sid, package_sid, /*is_writable=*/true)));
  resources.handles.push_back(std::move(filters));
  return resources;
}

}  // namespace tocsin
