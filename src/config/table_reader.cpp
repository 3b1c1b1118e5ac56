#include "config/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace tocsin {
namespace {

constexpr std::size_t kMaxReportedErrorCount = 20;
// toml++ limits the nesting of values, but recurses without a limit on the parts of dotted keys.
constexpr std::ptrdiff_t kMaxDotCount = 20'000;

std::string format_scalar(const toml::node& node) {
  if (const auto* text = node.as_string()) {
    return fmt::format("\"{}\"", escape_bytes(text->get()));
  }
  if (!node.is_value()) {
    return node.is_table() ? "{...}" : "[...]";
  }
  if (const auto* number = node.as_floating_point()) {
    return fmt::format("{:#}", number->get());
  }
  std::ostringstream stream;
  stream << toml::toml_formatter(node);
  return stream.str();
}

std::string format_value(const toml::node& node) {
  constexpr std::size_t kMaxElementCount = 8;
  const toml::array* array = node.as_array();
  if (array == nullptr) {
    return format_scalar(node);
  }
  std::vector<std::string> elements;
  for (std::size_t index = 0; index < array->size() && index <= kMaxElementCount; ++index) {
    elements.push_back(index < kMaxElementCount ? format_scalar((*array)[index]) : "...");
  }
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

std::string_view get_line(std::string_view text, std::size_t line_number) {
  for (; line_number > 1 && text.find('\n') != std::string_view::npos; --line_number) {
    text.remove_prefix(text.find('\n') + 1);
  }
  return text.substr(0, text.find_first_of("\r\n"));
}

}  // namespace

Result<toml::table> parse_toml(std::string_view text, const Path& path) {
  if (const auto dot_count = std::count(text.begin(), text.end(), '.'); dot_count > kMaxDotCount) {
    return make_error("{}: dot_count={} exceeds max_dot_count={}, which bounds the nesting of keys",
                      path.string(), dot_count, kMaxDotCount);
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    const std::size_t line_number = error.source().begin.line;
    return make_error("{}:{}: invalid TOML in `{}`: {}", path.string(), line_number,
                      escape_bytes(get_line(text, line_number)), escape_bytes(error.description()));
  }
}

Result<> read_toml(std::string_view text, const Path& path,
                   const TableReader::TableVisitor& visitor) {
  TOCSIN_ASSIGN_OR_RETURN(table, parse_toml(text, path));
  std::vector<std::string> errors;
  TableReader::visit_table(table, path, "", errors, visitor);
  if (errors.empty()) return {};
  errors.resize(std::min(errors.size(), kMaxReportedErrorCount));
  return make_error("{}", fmt::join(errors, "\n"));
}

Result<std::string> parse_text(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    return make_error("contains a NUL character");
  }
  return std::string(text);
}

TableReader::TableReader(const toml::table& table, const Path& file_path, std::string key_prefix,
                         std::vector<std::string>& errors)
    : table_(table),
      file_path_(file_path),
      key_prefix_(std::move(key_prefix)),
      errors_(errors),
      initial_error_count_(errors.size()) {}

void TableReader::visit_table(const toml::table& table, const Path& file_path,
                              std::string key_prefix, std::vector<std::string>& errors,
                              const TableVisitor& visitor) {
  TableReader reader(table, file_path, std::move(key_prefix), errors);
  visitor(reader);
  auto& known_keys = reader.known_keys_;
  std::sort(known_keys.begin(), known_keys.end());
  for (const auto& [key, node] : table) {
    if (!std::binary_search(known_keys.begin(), known_keys.end(), key.str())) {
      reader.report_node_error(
          key.str(), node,
          fmt::format("unknown key; expected one of: {}", fmt::join(known_keys, ", ")));
    }
  }
}

void TableReader::read_boolean(std::string_view key, bool& destination) {
  const toml::node* node = find_node(key);
  if (node != nullptr && node->is_boolean()) {
    destination = node->as_boolean()->get();
  } else if (node != nullptr) {
    report_error(key, "expected true or false");
  }
}

void TableReader::read_share(std::string_view key, double& destination) {
  if (const toml::node* node = find_node(key)) {
    const double share = node->is_number() ? node->value_or(-1.0) : -1.0;
    if (share >= 0 && share <= 1) {
      destination = share;
    } else {
      report_error(key, "expected a number from 0 to 1");
    }
  }
}

void TableReader::read_duration(std::string_view key, Duration& destination) {
  if (const toml::node* node = find_node(key)) {
    const Result<Duration> duration = parse_duration(node->value_or(std::string_view()));
    if (duration && *duration >= std::chrono::milliseconds(1) &&
        *duration <= std::chrono::hours(24)) {
      destination = *duration;
    } else {
      report_error(key, R"(expected a duration from "1ms" to "24h", with the unit ms, s, m or h)");
    }
  }
}

void TableReader::read_bytes(std::string_view key, Bytes& destination) {
  if (const toml::node* node = find_node(key)) parse_bytes(key, *node, destination);
}

void TableReader::read_bytes_list(std::string_view key, std::vector<Bytes>& destination) {
  for (const toml::node& element : get_array(key, "an array of strings")) {
    parse_bytes(key, element, destination.emplace_back());
  }
}

void TableReader::parse_bytes(std::string_view key, const toml::node& node, Bytes& destination) {
  if (node.is_table()) {
    return visit_child(key, node, [&](TableReader& reader) {
      reader.require_keys({"hex"});
      reader.read_parsed("hex", destination, decode_hex);
    });
  }
  parse_node(key, node, [&](std::string_view text) {
    destination = text;
    return Result<>();
  });
}

void TableReader::read_table(std::string_view key, const TableVisitor& visitor) {
  if (const toml::node* node = find_node(key)) {
    visit_child(key, *node, visitor);
  }
}

void TableReader::read_table_list(std::string_view key, const TableVisitor& visitor) {
  for (const toml::node& element :
       get_array(key, fmt::format("an array of tables, written [[{}{}]]", key_prefix_, key))) {
    visit_child(key, element, visitor);
  }
}

std::function<Result<std::string>(std::string_view)> TableReader::make_path_parser() const {
  return [directory = file_path_.parent_path()](std::string_view text) -> Result<std::string> {
    if (text.empty()) {
      return make_error("expected a path");
    }
    TOCSIN_ASSIGN_OR_RETURN(path, parse_text(text));
    const Path normal_path = (directory / path).lexically_normal();
    return (normal_path.has_filename() ? normal_path : normal_path.parent_path()).string();
  };
}

void TableReader::require_keys(std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (!table_.contains(key)) {
      report_error(key, "the key is required");
    }
  }
}

bool TableReader::has_text(std::string_view key, std::string_view text) {
  const toml::node* node = find_node(key);
  return node != nullptr && node->value<std::string_view>() == text;
}

void TableReader::report_error(std::string_view key, std::string_view reason) {
  if (const toml::node* node = find_node(key)) {
    report_node_error(key, *node, reason);
  } else {
    add_error(table_, fmt::format("{}{} is missing: {}", key_prefix_, key, reason));
  }
}

void TableReader::report_table_error(std::string_view reason) { add_error(table_, reason); }

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.push_back(key);
  return table_.get(key);
}

const toml::array& TableReader::get_array(std::string_view key, std::string_view expected_type) {
  static const toml::array empty_array;
  const toml::node* node = find_node(key);
  if (node != nullptr && node->is_array()) {
    return *node->as_array();
  }
  if (node != nullptr) {
    report_error(key, fmt::format("expected {}", expected_type));
  }
  return empty_array;
}

void TableReader::parse_node(std::string_view key, const toml::node& node,
                             const std::function<Result<>(std::string_view)>& parse) {
  const Result<> result =
      node.is_string() ? parse(node.as_string()->get()) : make_error("expected a string");
  if (!result) {
    report_node_error(key, node, result.error().message);
  }
}

void TableReader::visit_child(std::string_view key, const toml::node& node,
                              const TableVisitor& visitor) {
  if (const toml::table* table = node.as_table()) {
    visit_table(*table, file_path_, fmt::format("{}{}.", key_prefix_, key), errors_, visitor);
  } else {
    report_node_error(key, node, "expected a table");
  }
}

void TableReader::report_node_error(std::string_view key, const toml::node& node,
                                    std::string_view reason) {
  add_error(node,
            fmt::format("{}{}={}: {}", key_prefix_, escape_bytes(key), format_value(node), reason));
}

void TableReader::add_error(const toml::node& node, std::string_view message) {
  errors_.push_back(
      fmt::format("{}:{}: {}", file_path_.string(), node.source().begin.line, message));
}

}  // namespace tocsin
