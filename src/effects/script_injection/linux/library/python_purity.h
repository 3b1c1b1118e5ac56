#pragma once

#include <set>

#include "effects/script_injection/linux/library/python_code.h"

namespace tocsin::hooks {

[[nodiscard]] bool is_pure_module(std::string_view name);
// Whether the attribute leads from any value to the interpreter's internals.
[[nodiscard]] bool is_introspection(const std::string& attribute);

// Decides whether a value is data or only computes: it does no I/O, changes no shared state and
// leads to nothing that does. It follows the code of the service's own functions, and knows the
// standard library by name. It runs none of the service's code. Use one for one evaluation.
class PurityTest {
 public:
  // `root` is the value of the chain's first name.
  [[nodiscard]] bool is_pure_chain(const Object& root, const NameChain& chain);

 private:
  [[nodiscard]] bool is_pure_value(const Object& value);
  [[nodiscard]] bool is_pure_builtin(const Object& function);
  [[nodiscard]] bool is_pure_class(const Object& type);
  [[nodiscard]] bool is_pure_function(const Object& function);
  [[nodiscard]] bool is_pure_code(const Object& code, const Object& globals, bool has_closure);

  std::set<PyObject*> pure_values_;  // With those that are being tested.
  std::vector<Object> references_;   // Keeps their addresses unique.
  int depth_ = 0;
};

// Looks a name up in a module's namespace and then in its built-ins.
[[nodiscard]] Object find_global(const Object& globals, const std::string& name);

}  // namespace tocsin::hooks
