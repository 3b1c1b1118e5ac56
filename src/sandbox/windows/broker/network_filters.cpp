#include "sandbox/windows/broker/network_filters.h"

#include <fwpmu.h>

#include <array>
#include <vector>

#include "platform/random.h"

namespace tocsin {
namespace {

// mingw-w64 10 lacks the identifiers of the Windows Filtering Platform.
// FWPM_LAYER_ALE_AUTH_CONNECT_V4 and _V6, and FWPM_LAYER_ALE_AUTH_RECV_ACCEPT_V4 and _V6.
constexpr std::array<GUID, 4> kLayers = {
    {{0xc38d57d1, 0x05a7, 0x4c33, {0x90, 0x4f, 0x7f, 0xbc, 0xee, 0xe6, 0x0e, 0x82}},
     {0x4a72393b, 0x319f, 0x44bc, {0x84, 0xc3, 0xba, 0x54, 0xdc, 0xb3, 0xb6, 0xb4}},
     {0xe1cd9fe7, 0xf4b5, 0x4273, {0x96, 0xc0, 0x59, 0x2e, 0x48, 0x7b, 0x86, 0x50}},
     {0xa3b42c97, 0x9f04, 0x4672, {0xb8, 0x7e, 0xce, 0xe9, 0xc4, 0x83, 0x25, 0x7f}}}};
// FWPM_CONDITION_ALE_PACKAGE_ID, _FLAGS, _IP_LOCAL_PORT and _IP_REMOTE_PORT.
constexpr GUID kPackageField = {
    0x71bc78fa, 0xf17c, 0x4997, {0xa6, 0x02, 0x6a, 0xbb, 0x26, 0x1f, 0x35, 0x1c}};
constexpr GUID kFlagsField = {
    0x632ce23b, 0x5167, 0x435c, {0x86, 0xd7, 0xe9, 0x03, 0x68, 0x4a, 0xa8, 0x0c}};
constexpr GUID kLocalPortField = {
    0x0c1ba1af, 0x5765, 0x453f, {0xaf, 0x22, 0xa8, 0xf7, 0x91, 0xac, 0x77, 0x5b}};
constexpr GUID kRemotePortField = {
    0xc35a604d, 0xd22b, 0x4e1a, {0x91, 0xb4, 0x68, 0xf6, 0x74, 0xee, 0x67, 0x4b}};
constexpr UINT32 kLoopbackFlag = 1;        // FWP_CONDITION_FLAG_IS_LOOPBACK
constexpr UINT32 kDynamicSessionFlag = 1;  // FWPM_SESSION_FLAG_DYNAMIC

using Conditions = std::vector<FWPM_FILTER_CONDITION0>;

// Traffic is blocked if it meets all conditions of one entry. Several conditions on one field are
// alternatives, so the blocked ports are ranges, and not a list of inequalities.
std::vector<Conditions> make_block_rules(PSID package_sid, const GUID& destination_port_field,
                                         std::vector<FWP_RANGE0>& port_ranges) {
  const FWPM_FILTER_CONDITION0 is_package{
      kPackageField, FWP_MATCH_EQUAL, {.type = FWP_SID, .sid = static_cast<SID*>(package_sid)}};
  std::vector<Conditions> rules{Conditions{
      is_package,
      {kFlagsField, FWP_MATCH_FLAGS_NONE_SET, {.type = FWP_UINT32, .uint32 = kLoopbackFlag}}}};
  for (FWP_RANGE0& range : port_ranges) {
    rules.push_back({is_package,
                     {destination_port_field,
                      FWP_MATCH_RANGE,
                      {.type = FWP_RANGE_TYPE, .rangeValue = &range}}});
  }
  return rules;
}

Result<> check_status(DWORD status, std::string_view operation) {
  if (status == ERROR_SUCCESS) return {};
  return make_error("cannot {} of the Windows Filtering Platform: {}", operation,
                    describe_win32_error(status));
}

}  // namespace

std::vector<PortRange> list_blocked_ranges(const std::set<std::uint16_t>& ports) {
  std::vector<PortRange> ranges;
  int first_port = 0;
  for (const std::uint16_t port : ports) {
    if (port > first_port) ranges.emplace_back(first_port, port - 1);
    first_port = port + 1;
  }
  if (first_port <= UINT16_MAX) ranges.emplace_back(first_port, UINT16_MAX);
  return ranges;
}

Result<std::shared_ptr<void>> block_package_traffic(PSID package_sid,
                                                    const std::set<std::uint16_t>& ports) {
  std::vector<FWP_RANGE0> port_ranges;
  for (const auto& [first_port, last_port] : list_blocked_ranges(ports))
    port_ranges.push_back(
        {{.type = FWP_UINT16, .uint16 = first_port}, {.type = FWP_UINT16, .uint16 = last_port}});
  const FWPM_SESSION0 session{.flags = kDynamicSessionFlag};
  HANDLE engine = nullptr;
  TOCSIN_RETURN_IF_ERROR(check_status(
      FwpmEngineOpen0(nullptr, RPC_C_AUTHN_WINNT, nullptr, &session, &engine), "open a session"));
  std::shared_ptr<void> owned_engine(engine, FwpmEngineClose0);

  std::wstring name = L"Tocsin replica";
  FWPM_SUBLAYER0 sublayer{.displayData = {name.data()}, .weight = UINT16_MAX};
  generate_random_bytes(sizeof(GUID))
      .copy(reinterpret_cast<char*>(&sublayer.subLayerKey), sizeof(GUID));
  TOCSIN_RETURN_IF_ERROR(
      check_status(FwpmSubLayerAdd0(engine, &sublayer, nullptr), "add a sublayer"));
  for (const GUID& layer : kLayers) {
    const bool is_outbound = layer == kLayers[0] || layer == kLayers[1];
    for (Conditions& conditions : make_block_rules(
             package_sid, is_outbound ? kRemotePortField : kLocalPortField, port_ranges)) {
      const FWPM_FILTER0 filter{.displayData = {name.data()},
                                .layerKey = layer,
                                .subLayerKey = sublayer.subLayerKey,
                                .numFilterConditions = static_cast<UINT32>(conditions.size()),
                                .filterCondition = conditions.data(),
                                .action = {FWP_ACTION_BLOCK}};
      TOCSIN_RETURN_IF_ERROR(
          check_status(FwpmFilterAdd0(engine, &filter, nullptr, nullptr), "add a filter"));
    }
  }
  return owned_engine;
}

}  // namespace tocsin
