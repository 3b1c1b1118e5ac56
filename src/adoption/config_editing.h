#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "platform/files.h"

// The table of an adopted unit stands between two marker comments in the configuration file, so the
// operator can edit it and still undo.
namespace tocsin {

// A string or an array of strings. JSON's syntax for those is also TOML's.
[[nodiscard]] std::string format_toml_value(const nlohmann::json& value);

// These three do no I/O. `text` is the content of the configuration file.
[[nodiscard]] bool has_unit_table(const std::string& text, const std::string& unit_name);
[[nodiscard]] std::string append_unit_table(const std::string& text, const std::string& unit_name,
                                            const std::string& table);
// Removes the unit's markers and the table of service_name, which is empty if it has none. Other
// tables between the markers stay. Fails if that would change another service, or leave an invalid
// file.
[[nodiscard]] Result<std::string> remove_unit_table(const std::string& text,
                                                    const std::string& unit_name,
                                                    const std::string& service_name,
                                                    const Path& config_path);

// Keeps the file's owner and mode, or on Windows its DACL.
[[nodiscard]] Result<> write_config(const Path& path, ByteView content);

}  // namespace tocsin
