#include "config/join_config.h"

#include "config/table_reader.h"

namespace tocsin {
namespace {

constexpr std::string_view kTemplate = R"(# Relative paths start at this file's directory.
operator_key = ""
data_directory = "data"
key_file = "host.key"
roster_file = "roster.signed"

# Append a service table for each service to protect. See docs/configuration.md.
)";

// Replaces a line, counted from 1. With 0 it adds one at the start, where no table has begun.
std::string replace_line(std::string text, std::size_t line_number, const std::string& lines) {
  if (line_number == 0) return text.insert(text.starts_with("\xef\xbb\xbf") ? 3 : 0, lines + "\n");
  std::size_t offset = 0;
  for (; line_number > 1; --line_number) offset = text.find('\n', offset) + 1;
  return text.replace(offset, text.find_first_of("\r\n", offset) - offset, lines);
}

}  // namespace

Result<JoinConfig> plan_join_config(const Path& path, const PublicKey& operator_key,
                                    bool has_dynamic_address) {
  std::error_code error;
  const bool is_new = !exists(path, error) && !error;
  TOCSIN_ASSIGN_OR_RETURN(text, is_new ? Bytes(kTemplate) : read_file(path, std::size_t{1} << 20));
  TOCSIN_ASSIGN_OR_RETURN(table, parse_toml(text, path));
  const toml::node* const key_node = table.get("operator_key");
  if (key_node == nullptr || key_node->value<std::string_view>() == "") {
    std::string lines = fmt::format("operator_key = \"{}\"", operator_key.to_string());
    if (has_dynamic_address && !table.contains("dynamic_address"))
      lines += "\ndynamic_address = true";
    text = replace_line(text, key_node != nullptr ? key_node->source().begin.line : 0, lines);
  }
  const Path directory = std::filesystem::weakly_canonical(path.parent_path(), error);
  TOCSIN_ASSIGN_OR_RETURN(
      config, parse_config(text, (error ? path.parent_path() : directory) / path.filename()));
  if (config.operator_key != operator_key) {
    return make_error(
        "{}: operator_key={} belongs to another fleet than the token. To leave that fleet, purge "
        "the package or delete the directory",
        path.string(), config.operator_key.to_string());
  }
  return JoinConfig{std::move(config), std::move(text)};
}

Result<> write_join_config(const JoinConfig& plan) {
  std::error_code error;
  const Path path = std::filesystem::weakly_canonical(plan.config.path, error);
  if (read_file(path).value_or("") == plan.text) return {};
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  const auto mode = exists(status) ? status.permissions() : std::filesystem::perms{0644};
  TOCSIN_RETURN_IF_ERROR(write_file_atomically(path, plan.text, static_cast<unsigned>(mode)));
  std::filesystem::permissions(path, mode, error);  // Overrides the umask.
  return {};
}

}  // namespace tocsin
