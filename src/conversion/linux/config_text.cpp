#include "conversion/linux/config_text.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <optional>
#include <regex>
#include <sstream>

namespace tocsin {
namespace {

std::vector<std::string> split_lines(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.push_back(line + '\n');
  return lines;
}

Result<toml::table> parse_table(const std::string& text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error("invalid TOML in line={}: {}", error.source().begin.line,
                      error.description());
  }
}

std::vector<toml::table*> list_tables(toml::table& parent, std::string_view key) {
  std::vector<toml::table*> tables;
  if (toml::array* const array = parent[key].as_array()) {
    for (toml::node& node : *array) {
      if (node.is_table()) tables.push_back(node.as_table());
    }
  }
  return tables;
}

// Applies each change to both the parsed document and its lines.
class ConfigEditor {
 public:
  explicit ConfigEditor(const std::string& text) : lines_(split_lines(text)) {}

  void remove_keys(toml::table& table, std::initializer_list<std::string_view> keys) {
    for (const std::string_view key : keys) {
      const toml::node* const value = table.get(key);
      if (value == nullptr) continue;
      for (auto number = value->source().begin.line; number <= value->source().end.line; ++number)
        lines_.at(number - 1).clear();
      table.erase(key);
    }
  }

  void add_unit(toml::table& service, const std::string& unit_name) {
    lines_.at(service.at("name").source().end.line - 1) += fmt::format(
        "unit = {0}{1}{0}\n", unit_name.find('\\') == std::string::npos ? '"' : '\'', unit_name);
    service.insert("unit", unit_name);
  }

  // Editing by lines fails in an inline table.
  [[nodiscard]] std::string format_document(const toml::table& document) const {
    std::string text = fmt::to_string(fmt::join(lines_, ""));
    if (const Result<toml::table> table = parse_table(text); table && *table == document)
      return text;
    return (std::ostringstream() << document << '\n').str();
  }

 private:
  std::vector<std::string> lines_;
};

Result<Endpoint> read_endpoint(const toml::table& table, std::string_view key) {
  return parse_endpoint(table[key].value_or(std::string_view()));
}

// Without the guard, clients reach a service only at the port of its own configuration.
Result<> check_own_port(const toml::table& listener, std::int64_t own_port) {
  TOCSIN_ASSIGN_OR_RETURN(listen, read_endpoint(listener, "listen"));
  if (own_port == listen.port) return {};
  return make_error(
      "it does not listen on port={0} by itself; configure it to, and set service_port = {0}",
      listen.port);
}

Result<> check_service(toml::table& service, const std::string& unit_name,
                       ConvertedConfig& result) {
  if (service.contains("trusted_proxies"))
    return make_error("it would get the PROXY headers of its trusted_proxies; remove that key");
  const std::vector<toml::table*> listeners = list_tables(service, "listener");
  const std::int64_t own_port = service["service_port"].value_or(0);
  if (service["client_address"].value_or(std::string_view()).starts_with("proxy-")) {
    if (unit_name != "nginx.service" || own_port != 0 || !listeners.empty()) {
      return make_error(
          R"(it expects a PROXY header; turn that off, and set client_address = "transparent")");
    }
    TOCSIN_ASSIGN_OR_RETURN(listen, read_endpoint(service, "listen"));
    TOCSIN_ASSIGN_OR_RETURN(backend, read_endpoint(service, "backend"));
    result.nginx_listeners.push_back({listen, backend});
    return {};
  }
  TOCSIN_RETURN_IF_ERROR(check_own_port(service, own_port));
  for (const toml::table* listener : listeners) {
    const std::int64_t default_port = (*listener)["backend_port"].value_or(own_port);
    TOCSIN_RETURN_IF_ERROR(
        check_own_port(*listener, (*listener)["service_port"].value_or(default_port)));
  }
  return {};
}

}  // namespace

Result<ConvertedConfig> convert_config(const std::string& text,
                                       const std::map<std::string, std::string>& units_by_service) {
  TOCSIN_ASSIGN_OR_RETURN(document, parse_table(text));
  ConvertedConfig result;
  result.is_enrolled = !document["operator_key"].value_or(std::string_view()).empty();
  ConfigEditor editor(text);
  editor.remove_keys(document, {"supervisor_socket_directory"});
  std::map<std::string, std::string> remaining_units = units_by_service;
  for (toml::table* const service : list_tables(document, "service")) {
    if (service->contains("command") || service->contains("unit") || service->contains("cgroup"))
      continue;
    const std::string name = (*service)["name"].value_or("");
    const auto unit = remaining_units.extract(name);
    if (name.empty() || unit.empty()) {
      return make_error("service={}: no unit starts it with `tocsin exec`; remove its table", name);
    }
    if (const Result<> checked = check_service(*service, unit.mapped(), result); !checked)
      return make_error("service={}: {}", name, checked.error().message);
    editor.add_unit(*service, unit.mapped());
    editor.remove_keys(*service,
                       {"backend", "service_port", "user", "stop_timeout", "client_address"});
    for (toml::table* const listener : list_tables(*service, "listener"))
      editor.remove_keys(*listener, {"backend_port", "service_port"});
  }
  if (!remaining_units.empty()) {
    const auto& [name, unit_name] = *remaining_units.begin();
    return make_error("unit={} runs `tocsin exec` for service={}, which has no such table",
                      unit_name, name);
  }
  result.text = editor.format_document(document);
  return result;
}

std::string convert_nginx_site(const std::string& text, const NginxListener& listener) {
  static const std::regex kListenPattern(
      R"((^|[\s{;])listen\s+(\S+)([^;#]*) proxy_protocol([^;]*);)");
  static const std::regex kExampleLinePattern(
      R"(\s*(# The guard owns .*|set_real_ip_from 127\.0\.0\.1;|real_ip_header proxy_protocol;|)"
      R"(# Otherwise a redirect .*|port_in_redirect off;)\s*)");
  std::vector<Endpoint> endpoints = {listener.listen};
  // The guard's socket served both address families, and that of nginx does not.
  if (listener.listen.address == "::") endpoints.push_back({"0.0.0.0", listener.listen.port});
  std::string result;
  bool has_listener = false;
  for (const std::string& line : split_lines(text)) {
    std::smatch match;
    if (!std::regex_search(line, match, kListenPattern) ||
        match[2] != to_string(listener.backend)) {
      if (!std::regex_match(line, kExampleLinePattern)) result += line;
      continue;
    }
    has_listener = true;
    result += match.prefix();
    for (const Endpoint& endpoint : endpoints) {
      result += fmt::format("{}listen {}{}{};", match.str(1), to_string(endpoint), match.str(3),
                            match.str(4));
    }
    result += match.suffix();
  }
  return has_listener ? result : text;
}

}  // namespace tocsin
