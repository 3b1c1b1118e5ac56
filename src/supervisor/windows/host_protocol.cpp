// A message is the JSON array [VERSION, INDEX OF THE VARIANT, BODY].
#include "supervisor/windows/host_protocol.h"

#include <nlohmann/json.hpp>

namespace tocsin {
namespace {

using nlohmann::json;

constexpr int kProtocolVersion = 1;

template <typename Value>
Value get_or_throw(Result<Value> result) {
  if (!result) throw std::invalid_argument(result.error().message);
  return std::move(*result);
}

}  // namespace

// NOLINTBEGIN(misc-use-internal-linkage): the JSON library finds these by their arguments.
template <typename Tag>
void to_json(json& value, const TaggedDigest<Tag>& digest) {
  value = digest.to_hex();
}
template <typename Tag>
void from_json(const json& value, TaggedDigest<Tag>& digest) {
  digest = get_or_throw(TaggedDigest<Tag>::from_hex(value.get<std::string>()));
}

void to_json(json& value, const Endpoint& endpoint) { value = to_string(endpoint); }
void from_json(const json& value, Endpoint& endpoint) {
  endpoint = get_or_throw(parse_endpoint(value.get<std::string>()));
  if (!is_loopback(endpoint)) throw std::invalid_argument("an endpoint is not on loopback");
}

void to_json(json& value, const ExecutionFilterSet& filters) {
  value = encode_hex(encode_execution_filter_set(filters));
}
void from_json(const json& value, ExecutionFilterSet& filters) {
  filters =
      get_or_throw(decode_hex(value.get<std::string>()).and_then(decode_execution_filter_set));
}

void to_json(json& /*value*/, const HostKillRequest& /*request*/) {}
void from_json(const json& /*value*/, HostKillRequest& /*request*/) {}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackendRoute, public_address, backend, protocol, is_dual_stack)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BadControlTransfer, kind, target, stack_pointer, branch_address,
                                   code_location)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExecCall, path, arguments)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExecDecision, query_id, verdict)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExecQuery, query_id, call, risk)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExecutionFilterHit, bug_id, action, process_id, task_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostFilterReport, update_id, failures)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostFilterUpdate, update_id, filters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostedServer, process_id, is_main_process, arguments,
                                   environment, working_directory, code_digests, backend, routes,
                                   datagram_ports)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostedStop, reason, is_final, has_crashed)

void to_json(json& value, const ServiceCrash& crash) {
  value = {{"time_ns", crash.time.time_since_epoch().count()},
           {"process_id", crash.process_id},
           {"signal_number", crash.signal_number}};
  if (crash.transfer) value["transfer"] = *crash.transfer;
}
void from_json(const json& value, ServiceCrash& crash) {
  crash = {TimePoint(Duration(value.at("time_ns").get<std::int64_t>())), value.at("process_id"),
           value.at("signal_number")};
  if (value.contains("transfer")) crash.transfer = value.at("transfer").get<BadControlTransfer>();
}

void to_json(json& value, const ServiceExec& exec) {
  value = {{"time_ns", exec.time.time_since_epoch().count()},
           {"process_id", exec.process_id},
           {"call", ExecCall{exec.call.path, exec.call.arguments}}};
}
void from_json(const json& value, ServiceExec& exec) {
  const ExecCall call = value.at("call");
  exec = {TimePoint(Duration(value.at("time_ns").get<std::int64_t>())),
          value.at("process_id"),
          {call.path, call.arguments}};
}
// NOLINTEND(misc-use-internal-linkage)

namespace {

template <typename Variant>
Bytes encode_variant(const Variant& message) {
  const json body = std::visit([](const auto& value) { return json(value); }, message);
  return json::array({kProtocolVersion, message.index(), body})
      .dump(-1, ' ', false, json::error_handler_t::replace);
}

template <typename Variant, std::size_t kIndex = 0>
Variant decode_body(std::size_t index, const json& body) {
  if (index == kIndex) return body.get<std::variant_alternative_t<kIndex, Variant>>();
  if constexpr (kIndex + 1 < std::variant_size_v<Variant>)
    return decode_body<Variant, kIndex + 1>(index, body);
  throw std::invalid_argument(fmt::format("type={} is unknown", index));
}

template <typename Variant>
Result<Variant> decode_variant(ByteView payload) try {
  const json message = json::parse(payload);
  if (const int version = message.at(0).get<int>(); version != kProtocolVersion)
    throw std::invalid_argument(fmt::format("version={}, expected {}", version, kProtocolVersion));
  return decode_body<Variant>(message.at(1).get<std::size_t>(), message.at(2));
} catch (const std::exception& error) {
  return make_error("a service host's message is invalid: {}", escape_bytes(error.what()));
}

bool is_drive_path(const std::string& path) {
  return path.size() >= 3 && path[1] == ':' && path[2] == '\\';
}

bool is_valid(const HostedServer& server) {
  const auto is_valid_route = [](const BackendRoute& route) {
    return (route.protocol == Protocol::Tcp || route.protocol == Protocol::Udp) &&
           parse_endpoint(to_string(Endpoint{route.public_address, 1})).has_value();
  };
  return !server.arguments.empty() && is_drive_path(server.arguments.front()) &&
         is_drive_path(server.working_directory) && server.routes.size() <= kMaxBackendRouteCount &&
         server.datagram_ports.size() <= kMaxBackendRouteCount &&
         std::ranges::all_of(server.routes, is_valid_route) &&
         std::ranges::all_of(server.code_digests,
                             [](const auto& entry) { return is_drive_path(entry.first); });
}
bool is_valid(const ServiceCrash& crash) {
  return !crash.transfer || crash.transfer->kind <= BranchKind::Jump;
}
bool is_valid(const ExecutionFilterHit& hit) { return hit.action <= HitAction::Skipped; }
bool is_valid(const ExecQuery& query) { return query.risk <= CallRisk::Suspect; }
bool is_valid(const auto& /*other_event*/) { return true; }

}  // namespace

Bytes encode_host_request(const HostRequest& request) { return encode_variant(request); }

Result<HostRequest> decode_host_request(ByteView payload) {
  return decode_variant<HostRequest>(payload);
}

Bytes encode_host_event(const HostEvent& event) { return encode_variant(event); }

Result<HostEvent> decode_host_event(ByteView payload) {
  TOCSIN_ASSIGN_OR_RETURN(event, decode_variant<HostEvent>(payload));
  if (std::visit([](const auto& value) { return is_valid(value); }, event)) return event;
  return make_error(
      "a service host's message of type={} has a path that is not on a drive, or a "
      "value out of range",
      event.index());
}

}  // namespace tocsin
