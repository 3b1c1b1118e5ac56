#include "drill/session_files.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "drill/require.h"

namespace tocsin::drill {
namespace {

Bytes parse_bytes(const nlohmann::json& hex_text) {
  return require_success(decode_hex(hex_text.get_ref<const std::string&>()));
}

Exchange parse_exchange(const nlohmann::json& fields) {
  Exchange exchange{.request = parse_bytes(fields.at("request")),
                    .reply_pattern = fields.value("reply_pattern", ""),
                    .split_offsets = fields.at("split_offsets"),
                    .connection_index = fields.at("connection_index")};
  if (const nlohmann::json& reply = fields.at("expected_reply"); !reply.is_null())
    exchange.expected_reply = parse_bytes(reply);
  return exchange;
}

}  // namespace

nlohmann::json read_toy_description(const Path& directory) {
  return nlohmann::json::parse(require_success(read_file(directory / "toy.json")));
}

Protocol parse_protocol(const nlohmann::json& toy_description) {
  Protocol protocol;
  if (toy_description.at("protocol") == "udp") protocol.transport = Transport::Udp;
  if (toy_description.at("uses_tls").get<bool>()) protocol.transport = Transport::Tls;
  protocol.half_closes = protocol.transport == Transport::Tcp;
  protocol.login_refusal = parse_bytes(toy_description.at("login_refusal"));
  for (const nlohmann::json& variable : toy_description.at("variables")) {
    protocol.variables.push_back(
        {parse_bytes(variable.at("placeholder")), parse_bytes(variable.at("terminator"))});
  }
  return protocol;
}

std::vector<Exchanges> read_sessions(const Path& directory, std::string_view name,
                                     std::size_t max_count) {
  const Path path = directory / fmt::format("{}.jsonl", name);
  std::ifstream file(path);
  std::vector<Exchanges> sessions;
  for (std::string line; sessions.size() < max_count && std::getline(file, line);) {
    Exchanges& exchanges = sessions.emplace_back();
    for (const nlohmann::json& fields : nlohmann::json::parse(line))
      exchanges.push_back(parse_exchange(fields));
  }
  if (sessions.empty()) throw std::runtime_error(path.string() + " has no sessions");
  return sessions;
}

}  // namespace tocsin::drill
