#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "roster/unicode.h"

// Prints JSON reports for a person. Strings are escaped, so they cannot control the terminal, and
// a key that ends in "_unix_ms" is printed as a UTC time.
namespace tocsin {

struct TextField {
  std::string label;
  std::string key;  // "a/b" selects report["a"]["b"].
};

// One "label: value" line for each field that is present and not an empty string.
void print_fields(const nlohmann::json& report, const std::vector<TextField>& fields);

// A heading and one line for each element of `rows`.
void print_table(const nlohmann::json& rows, const std::vector<TextField>& columns);

}  // namespace tocsin
