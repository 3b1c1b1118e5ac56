#pragma once

#include <toml++/toml.h>

#include <concepts>
#include <functional>
#include <limits>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"
#include "common/time.h"
#include "platform/files.h"

namespace tocsin {

// Reads typed values from one TOML table. An absent key leaves its destination unchanged. Each
// mistake adds a line to `errors`, so that one run reports them all. Keys are string literals.
class TableReader {
 public:
  using TableVisitor = std::function<void(TableReader&)>;

  // Calls `visitor`, then reports the keys of `table` that it did not read. `key_prefix` is the
  // table's name in messages, with a trailing dot.
  static void visit_table(const toml::table& table, const Path& file_path, std::string key_prefix,
                          std::vector<std::string>& errors, const TableVisitor& visitor);

  // Converts a string with `parse`, which returns a Result.
  template <typename Value, typename Parser>
  void read_parsed(std::string_view key, Value& destination, const Parser& parse) {
    if (const toml::node* node = find_node(key)) {
      parse_node(key, *node, [&](std::string_view text) {
        return parse(text).map([&](auto value) { destination = std::move(value); });
      });
    }
  }

  // Like read_parsed, for an array of strings.
  template <typename Value, typename Parser>
  void read_parsed_list(std::string_view key, std::vector<Value>& destination,
                        const Parser& parse) {
    for (const toml::node& element : get_array(key, "an array of strings")) {
      parse_node(key, element, [&](std::string_view text) {
        return parse(text).map([&](auto value) { destination.emplace_back(std::move(value)); });
      });
    }
  }

  template <std::integral Integer>
  void read_integer(std::string_view key, Integer& destination,
                    std::type_identity_t<Integer> minimum = std::numeric_limits<Integer>::min(),
                    std::type_identity_t<Integer> maximum = std::numeric_limits<Integer>::max()) {
    const toml::node* node = find_node(key);
    const auto value = node != nullptr ? node->value_exact<std::int64_t>() : std::nullopt;
    if (value && std::cmp_less_equal(minimum, *value) && std::cmp_less_equal(*value, maximum)) {
      destination = static_cast<Integer>(*value);
    } else if (node != nullptr) {
      report_error(key, fmt::format("expected an integer in {}..{}", minimum, maximum));
    }
  }

  void read_boolean(std::string_view key, bool& destination);
  // A number from 0 to 1.
  void read_share(std::string_view key, double& destination);
  // From 1ms to 24h.
  void read_duration(std::string_view key, Duration& destination);
  // A string, or { hex = "..." }.
  void read_bytes(std::string_view key, Bytes& destination);
  void read_bytes_list(std::string_view key, std::vector<Bytes>& destination);
  void read_table(std::string_view key, const TableVisitor& visitor);
  void read_table_list(std::string_view key, const TableVisitor& visitor);

  // A parser for read_parsed that resolves relative paths from the file's directory.
  [[nodiscard]] std::function<Result<std::string>(std::string_view)> make_path_parser() const;

  [[nodiscard]] bool has_key(std::string_view key) const { return table_.contains(key); }
  // Whether the value of `key` is the string `text`.
  [[nodiscard]] bool has_text(std::string_view key, std::string_view text);
  void require_keys(std::initializer_list<std::string_view> keys);
  // Reports a mistake in the value of `key`.
  void report_error(std::string_view key, std::string_view reason);
  // Reports a mistake in a combination of keys, which `reason` names.
  void report_table_error(std::string_view reason);
  // Whether this table or one inside it had a mistake.
  [[nodiscard]] bool has_errors() const { return errors_.size() > initial_error_count_; }

 private:
  TableReader(const toml::table& table, const Path& file_path, std::string key_prefix,
              std::vector<std::string>& errors);

  const toml::node* find_node(std::string_view key);
  const toml::array& get_array(std::string_view key, std::string_view expected_type);
  void parse_node(std::string_view key, const toml::node& node,
                  const std::function<Result<>(std::string_view)>& parse);
  void parse_bytes(std::string_view key, const toml::node& node, Bytes& destination);
  void visit_child(std::string_view key, const toml::node& node, const TableVisitor& visitor);
  void report_node_error(std::string_view key, const toml::node& node, std::string_view reason);
  void add_error(const toml::node& node, std::string_view message);

  const toml::table& table_;
  const Path& file_path_;
  std::string key_prefix_;
  std::vector<std::string>& errors_;
  std::size_t initial_error_count_;
  std::vector<std::string_view> known_keys_;
};

// Errors name `path`. The second function reports each mistake that `visitor` finds, up to 20.
[[nodiscard]] Result<toml::table> parse_toml(std::string_view text, const Path& path);
[[nodiscard]] Result<> read_toml(std::string_view text, const Path& path,
                                 const TableReader::TableVisitor& visitor);

// A parser for read_parsed that accepts any string without a NUL character.
[[nodiscard]] Result<std::string> parse_text(std::string_view text);

}  // namespace tocsin
