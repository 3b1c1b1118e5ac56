#pragma once

#include <set>
#include <string>
#include <vector>

namespace tocsin::hooks {

[[nodiscard]] bool is_identifier_byte(char byte);

// The names that a service's own string literals put into the text that it evaluates.
class TemplateNames {
 public:
  // Adds each dotted name of the literal, and each name from its first call on.
  void add_literal(std::string_view text);
  [[nodiscard]] bool contains(const std::string& dotted_name) const {
    return names_.contains(dotted_name);
  }

 private:
  std::set<std::string> names_;
};

// A name and the attributes that follow it.
using NameChain = std::vector<std::string>;
[[nodiscard]] std::string join_chain(const NameChain& chain);

// The names by which evaluated text reaches ambient authority, in their order and without repeats.
class Violations {
 public:
  void add_name(const std::string& name);
  [[nodiscard]] const std::vector<std::string>& get_names() const { return names_; }

 private:
  std::vector<std::string> names_;
};

// Returns "FILE:DETAIL" in printable ASCII, without the file's directory.
[[nodiscard]] std::string format_site(std::string_view path, std::string_view detail);

}  // namespace tocsin::hooks
