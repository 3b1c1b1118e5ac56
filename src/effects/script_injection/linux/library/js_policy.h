#pragma once

#include <functional>
#include <optional>

#include "effects/script_injection/linux/library/template_names.h"

// Decides what evaluated JavaScript may name. No I/O.
namespace tocsin::hooks {

// What the value of a name or of its member holds.
struct JsValue {
  bool exists = false;
  // The source of each function that it is or contains, apart from the language's pure built-ins.
  std::vector<std::string> function_sources{};
};

struct JsScope {
  std::function<JsValue(const NameChain&)> find_value;  // At the call, and without running code.
  std::function<bool(const std::string& dotted_name)> is_template_name;
};

// The prefix of a checked eval declares it, so the text must not.
inline constexpr std::string_view kResolverParameter = "__tocsinName";

// True if the Function constructor may have made this source, whose scope is then the global one.
[[nodiscard]] bool is_function_source(std::string_view source);

// Returns the names by which the text reaches ambient authority. A name is no violation if it is a
// parameter of a constructed function, if the caller's own literals hold it, or if its value is
// data or only computes.
[[nodiscard]] std::vector<std::string> list_js_violations(std::string_view source,
                                                          const JsScope& scope);

[[nodiscard]] TemplateNames list_js_template_names(std::string_view source);

}  // namespace tocsin::hooks
