#pragma once

#include <string>
#include <string_view>

// systemd.socket(5): NAME.socket with Accept=yes starts an instance of NAME@.service for each
// client.
namespace tocsin {

[[nodiscard]] inline bool is_template_unit(std::string_view name) {
  return name.ends_with("@.service");
}

// Also accepts the name of the socket unit.
[[nodiscard]] inline std::string get_template_prefix(const std::string& name) {
  return name.substr(0, name.find('@') != std::string::npos ? name.find('@') : name.rfind('.'));
}

// systemd has the properties of an instance only. This one never runs.
[[nodiscard]] inline std::string get_sample_instance(const std::string& template_name) {
  return get_template_prefix(template_name) + "@tocsin.service";
}

}  // namespace tocsin
