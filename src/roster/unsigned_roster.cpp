#include "roster/unsigned_roster.h"

#include "common/json.h"

namespace tocsin {
namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;

Result<RosterHost> parse_host(const json& host) {
  TOCSIN_ASSIGN_OR_RETURN(address, parse_endpoint(host.at("address").get<std::string>()));
  TOCSIN_ASSIGN_OR_RETURN(public_key, PublicKey::parse(host.at("public_key").get<std::string>()));
  return RosterHost{host.at("name"), host.at("site"),         address,
                    public_key,      host.at("intermittent"), host.at("installed")};
}

Result<UnsignedRoster> parse_document(const json& document) {
  if (document.at("format_version") != kFormatVersion ||
      !document.at("version").is_number_unsigned()) {
    return make_error("expected format_version={} and a positive integer as version",
                      kFormatVersion);
  }
  UnsignedRoster roster{.version = document.at("version")};
  for (const json& element : document.at("hosts")) {
    TOCSIN_ASSIGN_OR_RETURN(host, parse_host(element));
    roster.hosts.push_back(std::move(host));
  }
  return roster;
}

}  // namespace

json encode_unsigned_roster(const UnsignedRoster& roster) {
  json hosts = json::array();
  for (const RosterHost& host : roster.hosts) {
    hosts.push_back({{"name", host.name},
                     {"site", host.site},
                     {"address", to_string(host.address)},
                     {"public_key", host.public_key.to_string()},
                     {"intermittent", host.is_intermittent},
                     {"installed", host.is_installed}});
  }
  return {
      {"format_version", kFormatVersion}, {"version", roster.version}, {"hosts", std::move(hosts)}};
}

Result<UnsignedRoster> parse_unsigned_roster(std::string_view text) {
  const auto make_format_error = [](std::string_view reason) {
    return make_error("not an unsigned roster from `tocsin roster build`: {}", reason);
  };
  const Result<json> document = parse_json(text);
  if (!document) return make_format_error(document.error().message);
  try {
    return parse_document(*document);
  } catch (const json::exception& error) {
    return make_format_error(escape_bytes(error.what()));
  }
}

}  // namespace tocsin
